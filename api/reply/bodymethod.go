package reply

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A MethodFinder looks in a POST's body for _method, by which many frameworks take the call for another method.
//
// Servers parse forms and JSON in many ways, so it parses none. It reads words, and takes for the field's value both the
// word after _method and, as in a multipart form, the one after the next empty line. To find too much only has more rules run.
type MethodFinder struct {
	found []string

	escape, word []byte // that have begun
	lineEnds     int    // since the last word
	afterName    bool   // the last word was _method
	inPartsHead  bool   // no empty line has followed that yet
}

var (
	hasFields = regexp.MustCompile(`(?i)^\s*(;|,|$)|form|multipart|json`)
	overrides = []string{"GET", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS", "TRACE"}
)

// FindMethods returns a finder for a call's body, or nil if no server would look there.
func FindMethods(method string, contentTypes ...string) *MethodFinder {
	if method != "POST" || len(contentTypes) > 0 && !slices.ContainsFunc(contentTypes, hasFields.MatchString) {
		return nil
	}
	return new(MethodFinder)
}

// Read takes the body's next piece, and reports whether that names a new method. The finder may be nil.
func (f *MethodFinder) Read(piece []byte, isLast bool) bool {
	if f == nil {
		return false
	}
	before := len(f.found)
	for _, b := range piece {
		f.unescape(b)
	}
	if isLast {
		f.endWord()
	}
	return len(f.found) > before
}

// AddTo returns the call's URI with the methods in its query, where a gate looks for them.
func (f *MethodFinder) AddTo(uri string) string {
	if !strings.Contains(uri, "?") {
		uri += "?"
	}
	return uri + "&_method=" + strings.Join(f.found, "&_method=")
}

// unescape decodes %5f and \u005f. It takes a backslash before anything else for a quoted pair's.
func (f *MethodFinder) unescape(b byte) {
	if len(f.escape) > 0 && f.continuesEscape(b) {
		f.escape = append(f.escape, b)
		if isWhole := len(f.escape) == len(`\u005f`) || f.escape[0] == '%' && len(f.escape) == len("%5f"); isWhole {
			code, _ := strconv.ParseUint(strings.TrimLeft(string(f.escape), `%\u`), 16, 8) // one that is too large gives 255
			f.escape = f.escape[:0]
			f.take(byte(code))
		}
		return
	}
	if len(f.escape) > 0 && string(f.escape) != `\` {
		f.endWord()
	}
	if f.escape = f.escape[:0]; b == '%' || b == '\\' {
		f.escape = append(f.escape, b)
	} else {
		f.take(b)
	}
}

func (f *MethodFinder) continuesEscape(b byte) bool {
	if string(f.escape) == `\` {
		return b == 'u'
	}
	return strings.IndexByte("0123456789abcdefABCDEF", b) >= 0
}

func (f *MethodFinder) take(b byte) {
	const longerThanAnyName = 8
	isLetter, isDigit := 'a' <= b|0x20 && b|0x20 <= 'z', '0' <= b && b <= '9'
	switch {
	case isLetter, isDigit, b == '_', b == '.':
		if len(f.word) < longerThanAnyName {
			f.word = append(f.word, b)
		}
	case b == '\n':
		f.endWord()
		f.lineEnds++
	default:
		f.endWord()
	}
}

func (f *MethodFinder) endWord() {
	if len(f.word) == 0 {
		return
	}
	beginsPart := f.inPartsHead && f.lineEnds > 1
	if f.afterName || beginsPart {
		if method := strings.ToUpper(string(f.word)); slices.Contains(overrides, method) && !slices.Contains(f.found, method) {
			f.found = append(f.found, method)
		}
	}
	isName := string(f.word) == "_method" || string(f.word) == ".method" // PHP reads the dot as an underscore
	isIndex := '0' <= f.word[0] && f.word[0] <= '9'                      // as in _method[0]
	f.afterName, f.inPartsHead = isName || f.afterName && isIndex, isName || f.inPartsHead && !beginsPart
	f.word, f.lineEnds = f.word[:0], 0
}
