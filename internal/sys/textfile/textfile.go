// Package textfile reads the text files that people write. Every command and node reads them through it.
//
// A file is UTF-8, or UTF-16 if it begins with a byte order mark. It comes back as UTF-8 with no such mark, and each
// of its lines ends in \n. Anything else is refused, since a guess at the encoding could change what a rule says.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrEncoding means that a file is not text in an encoding that can be read.
var ErrEncoding = errors.New("this is not UTF-8 text: save the file as UTF-8")

// NewReader returns the text of r. It fails with ErrEncoding, and the line's number, where the fault is.
func NewReader(r io.Reader) io.Reader {
	return &reader{text: transform.NewReader(r, transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator, new(lineEnds)))}
}

// Decode returns the text of a file's contents, which may be the same slice.
func Decode(contents []byte) ([]byte, error) {
	if utf8.Valid(contents) && !bytes.HasPrefix(contents, []byte("\ufeff")) && !bytes.ContainsAny(contents, "\r\x00") {
		return contents, nil // a reader's buffers take 16 KiB, however small the file
	}
	return io.ReadAll(NewReader(bytes.NewReader(contents)))
}

// ReadFile returns the text of a file. Its errors name the file.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(NewReader(f))
	if errors.Is(err, ErrEncoding) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return text, err
}

type reader struct {
	text  io.Reader
	lines int // that have ended
}

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.text.Read(p)
	r.lines += bytes.Count(p[:n], []byte{'\n'})
	if errors.Is(err, encoding.ErrInvalidUTF8) {
		err = fmt.Errorf("line %d: %w", r.lines+1, ErrEncoding)
	}
	return n, err
}

// lineEnds turns \r\n and \r into \n. It refuses a zero byte, which no text has, and UTF-16 with no mark is full of.
type lineEnds struct{ afterCR bool }

func (l *lineEnds) Reset() { l.afterCR = false }

func (l *lineEnds) Transform(dst, src []byte, _ bool) (written, read int, _ error) {
	for i, b := range src {
		switch {
		case b == 0:
			return written, i, encoding.ErrInvalidUTF8
		case written == len(dst):
			return written, i, transform.ErrShortDst
		case b == '\r':
			dst[written] = '\n'
			written++
		case b != '\n' || !l.afterCR:
			dst[written] = b
			written++
		}
		l.afterCR = b == '\r'
	}
	return written, len(src), nil
}
