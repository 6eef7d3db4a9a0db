package reply

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A word is the first word of a name or a value. Servers trim spaces and brackets from those, and read _method[0] as a list.
type word struct {
	text   [len("OPTIONS") + 1]byte // longer than any that matters
	length int
	isOver bool
}

func (w *word) take(b byte) {
	switch {
	case w.isOver:
	case isInWords(b):
		w.text[w.length] = b
		w.length++
		w.isOver = w.length == len(w.text)
	case b == 0 && !w.isFormsName(): // it is half of a letter in UTF-16, but PHP ends a name there
	default:
		w.isOver = w.length > 0
	}
}

func isInWords(b byte) bool {
	isLetter, isDigit := 'a' <= b|0x20 && b|0x20 <= 'z', '0' <= b && b <= '9'
	return isLetter || isDigit || b == '_' || b == '.'
}

func (w *word) is(text string) bool {
	return w.length == len(text) && bytes.EqualFold(w.text[:w.length], []byte(text))
}

// isFormsName allows for PHP, which reads the dot as an underscore.
func (w *word) isFormsName() bool { return w.is("_method") || w.is(".method") }

// A hexEscape is the digits of %5f or \u005f.
type hexEscape struct {
	missing int
	code    uint16
}

// take reports whether b is a digit of the escape. Anything else ends it.
func (e *hexEscape) take(b byte) bool {
	if e.missing == 0 {
		return false
	}
	digit, err := strconv.ParseUint(string(rune(b)), 16, 4)
	if err != nil {
		e.missing = 0
		return false
	}
	e.missing, e.code = e.missing-1, e.code<<4|uint16(digit)
	return true
}

func (e *hexEscape) asByte() byte { return byte(min(e.code, utf8.RuneSelf)) }

// A formReader reads application/x-www-form-urlencoded.
type formReader struct {
	name, value word
	inValue     bool
	escape      hexEscape
}

func (r *formReader) read(piece []byte, found *methodList) {
	for _, b := range piece {
		switch {
		case b == '&', b == ';': // older servers take both
			r.end(found)
		case r.inValue && !r.name.isFormsName():
		case r.escape.take(b):
			if r.escape.missing == 0 {
				r.take(r.escape.asByte())
			}
		case b == '%':
			r.escape = hexEscape{missing: 2}
		case b == '=':
			r.inValue = true
		default:
			r.take(b)
		}
	}
}

func (r *formReader) take(b byte) {
	if r.inValue {
		r.value.take(b)
	} else {
		r.name.take(b)
	}
}

func (r *formReader) end(found *methodList) {
	if r.name.isFormsName() {
		found.add(&r.value)
	}
	*r = formReader{}
}

type jsonState int

const (
	betweenStrings jsonState = iota
	inString
	// inDialect follows a comment, a single quote or a bare name. Its strings cannot be told, so every word after _method counts.
	inDialect
	notJSON
)

// A jsonReader reads the members of the outermost object. Every string within the value of _method counts, since that may be a list.
type jsonReader struct {
	state   jsonState
	depth   int
	last    word // of the latest string
	inValue bool // of _method

	afterBackslash bool
	escape         hexEscape
}

func (r *jsonReader) read(piece []byte, found *methodList) {
	for _, b := range piece {
		switch {
		case r.state == notJSON:
			return
		case r.state == betweenStrings:
			r.takeSign(b, found)
		case r.escape.take(b):
			if r.escape.missing == 0 {
				r.takeText(r.escape.asByte(), found)
			}
		case r.afterBackslash && b == 'u':
			r.afterBackslash, r.escape = false, hexEscape{missing: 4}
		case r.afterBackslash:
			if r.afterBackslash = false; strings.IndexByte("bfnrt", b) >= 0 {
				b = ' '
			}
			r.takeText(b, found)
		case b == '\\':
			r.afterBackslash = true
		case b == '"' && r.state == inString:
			r.state = betweenStrings
			r.end(found)
		default:
			r.takeText(b, found)
		}
	}
}

func (r *jsonReader) takeSign(b byte, found *methodList) {
	isPadding := b != 0 && b <= ' ' || b >= utf8.RuneSelf // as a byte order mark is
	switch {
	case isPadding:
	case b == '{', b == '[':
		r.depth++
	case b == 0, r.depth == 0 && b != '/':
		r.state = notJSON
	case b == '}', b == ']':
		r.depth--
	case b == '"':
		r.state, r.last = inString, word{}
	case r.depth == 1 && b == ':':
		r.inValue = r.last.is("_method")
	case r.depth == 1 && b == ',':
		r.inValue = false
	case b == '/', b == '\'', b == '_':
		r.state, r.inValue, r.last = inDialect, r.inValue || r.last.is("_method"), word{}
		r.takeText(b, found)
	}
}

func (r *jsonReader) takeText(b byte, found *methodList) {
	if r.last.take(b); r.state == inDialect && r.last.isOver {
		r.end(found)
		r.inValue, r.last = r.inValue || r.last.is("_method"), word{}
	}
}

func (r *jsonReader) end(found *methodList) {
	if r.inValue {
		found.add(&r.last)
	}
}
