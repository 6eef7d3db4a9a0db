// Package keyfile reads the keys of an import from a list or a table, as other systems export them.
//
// Whatever it takes for a key will open the API, so it refuses a line that may be something else. Its errors never quote a key.
package keyfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// A Source returns one key after another, and then io.EOF.
type Source = func() (adminclient.Key, error)

// Options say how to read a file.
type Options struct {
	// Tenant is that of every key in a list. Without it, the file is a table.
	Tenant string
	Scopes []string

	// AllowWeak takes keys that are short enough to guess, or that look like other text, so that old keys of that kind can move in.
	// It is off because a stray line would become a working key. Turn it on once you have looked at the lines that were refused.
	// See journal/bugs/import-guessable-keys.md.
	AllowWeak bool
}

// maxLine is far longer than a row with the most scopes, and bounds the memory that a file with no line ends can take.
const maxLine = 64 << 10

var errLongLine = fmt.Errorf("it is over %d KiB long, or has a quote that is never closed", maxLine>>10)

// Read returns the keys of a file.
func Read(r io.Reader, o Options) Source {
	read := readList
	if o.Tenant == "" {
		read = readTable
	}
	next, isEmpty := read(textfile.NewReader(r), o), true
	return func() (adminclient.Key, error) {
		key, err := next()
		if err == io.EOF && isEmpty {
			err = errors.New("the input has no key: has the export failed?")
		}
		isEmpty = false
		return key, err
	}
}

func readList(r io.Reader, o Options) Source {
	lines, line, isFirst := bufio.NewReaderSize(r, maxLine), 0, true
	return func() (adminclient.Key, error) {
		for {
			line++
			read, err := lines.ReadSlice('\n')
			text := strings.TrimSpace(string(read))
			switch {
			case errors.Is(err, bufio.ErrBufferFull):
				return adminclient.Key{}, atLine(line, errLongLine)
			case err != nil && (err != io.EOF || text == ""): // the part of a line before a fault is no key
				return adminclient.Key{}, err
			case text == "":
				continue
			}
			id, err := o.readKey(text)
			if isFirst {
				isFirst, err = false, cmp.Or(o.refuseHeading(text), err)
			}
			return adminclient.Key{ID: id, Tenant: o.Tenant, Scopes: o.Scopes, Line: line}, atLine(line, err)
		}
	}
}

// refuseHeading is stricter with the first line of a list than readKey can be with millions.
func (o Options) refuseHeading(text string) error {
	if _, err := parseHeader(text); !errors.Is(err, errNoHeader) {
		return errors.New("this is the header of a table, which names each key's tenant: leave --tenant out")
	} else if !o.AllowWeak && words.MatchString(text) {
		return weak("looks like a heading")
	}
	return nil
}

func atLine(line int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", line, err)
}
