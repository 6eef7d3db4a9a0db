package textfile

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func utf16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return encoded
}

func TestAFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	text := strings.Repeat("résumé 🔑\n\n", 1000)
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	for name, saved := range map[string]string{
		"plain": text, "with a mark": "\ufeff" + text, "CRLF": windows, "CR": strings.ReplaceAll(text, "\n", "\r"),
		"UTF-16LE": utf16(unicode.LittleEndian, unicode.UseBOM, windows), "UTF-16BE": utf16(unicode.BigEndian, unicode.UseBOM, text),
	} {
		for _, r := range []io.Reader{strings.NewReader(saved), iotest.OneByteReader(strings.NewReader(saved))} {
			if got, err := io.ReadAll(NewReader(r)); err != nil || string(got) != text {
				t.Errorf("%s is read as %.40q, %v", name, got, err)
			}
		}
	}
}

func TestOtherEncodingsAreRefusedWithTheirLine(t *testing.T) {
	for saved, line := range map[string]string{
		"a\r\nr\xe9sum\xe9\r\n":               "line 2:",
		"\ufeffa\nb\n\xe9\n":                  "line 3:",
		"a\n\xc3":                             "line 2:",
		strings.Repeat("a\n", 9000) + "\xe9 ": "line 9001:",
		"\xff\xfe\x00\x00a\x00\x00\x00":       "line 1:", // UTF-32
		"a\n" + utf16(unicode.LittleEndian, unicode.IgnoreBOM, "added by PowerShell"): "line 2:",
	} {
		if _, err := Decode([]byte(saved)); !errors.Is(err, ErrEncoding) || !strings.HasPrefix(err.Error(), line) {
			t.Errorf("%.40q gives %v", saved, err)
		}
	}
}
