package reply

import (
	"bytes"
	"encoding/base64"
	"io"
	"mime/quotedprintable"
	"regexp"
	"strings"
	"unicode"
)

const (
	// A part with a longer head is taken for an encoded _method.
	longestPartHead = 4 << 10
	// An encoded _method with a longer value could be any method.
	longestPartValue = 128
)

var (
	boundaryParameter = regexp.MustCompile(`(?i)boundary([^=]*)=\s*(?:"([\w'()+./:=?*{}$~#!&^|-]{0,70})|([\w'+.*$~#!&^|-]{0,70}))`) // some servers end a bare one as a token ends
	oddBoundary       = regexp.MustCompile(`(?i)boundary=|=\?`)

	// namesMethod matches a head without its quotes. Rack falls back on Content-ID.
	// Servers decode name*= and =?...?= in many ways, so those may be any name.
	namesMethod = regexp.MustCompile(`(?i)(\bname\s*=|content-id:)[\s\[\]+]*([._]|%5f|%2e)method($|[^\w.])|\bname\s*(\*|=\s*=\?|=[\w.]*%)`)
	isEncoded   = regexp.MustCompile(`(?i)quoted-printable|base64`)
	unquote     = strings.NewReplacer(`"`, "", `'`, "", `\`, "").Replace
	unfold      = strings.NewReplacer("\r", "", "\n", "").Replace
)

// boundaryIn returns as much of a multipart type's boundary as all servers agree on, which may be nothing.
func boundaryIn(types string) string {
	all := boundaryParameter.FindAllStringSubmatch(types, 2)
	if len(all) != 1 || all[0][1] != "" || oddBoundary.MatchString(all[0][2]) {
		return ""
	}
	return all[0][2] + all[0][3]
}

// A partsReader reads multipart/form-data. Servers disagree on where a head begins and ends, so it may be in a head and a value at once.
type partsReader struct {
	delimiter []byte // which begins a head wherever it stands
	recent    []byte // the latest bytes, at least as many as the delimiter or an empty line has

	inHead     bool
	head       []byte
	hasHeaders bool // the head has had a colon
	hasCR      bool // so a bare LF does not end it for all servers
	emptyLines int

	inValue bool // of _method
	encoded bool
	value   []byte
}

func (r *partsReader) read(piece []byte, found *methodList) {
	for _, b := range piece {
		r.remember(b)
		if r.inValue {
			r.takeValue(b, found)
		}
		if r.inHead {
			r.takeHead(b, found)
		} else if b == r.delimiter[len(r.delimiter)-1] && bytes.HasSuffix(r.recent, r.delimiter) {
			r.inHead, r.head, r.hasHeaders, r.hasCR, r.emptyLines = true, r.head[:0], false, false, 0
		}
	}
}

func (r *partsReader) remember(b byte) {
	if keep := len(r.delimiter) + len("\r\n\r\n"); len(r.recent) == 2*keep {
		r.recent = append(r.recent[:0], r.recent[keep:]...)
	}
	r.recent = append(r.recent, b)
}

func (r *partsReader) justRead(text string) bool { return bytes.HasSuffix(r.recent, []byte(text)) }

func (r *partsReader) takeHead(b byte, found *methodList) {
	if len(r.head) < longestPartHead {
		r.head = append(r.head, b)
	}
	r.hasHeaders, r.hasCR = r.hasHeaders || b == ':', r.hasCR || b == '\r'
	endsEmptyLine := b == '\n' && (r.justRead("\n\n") || r.justRead("\n\r\n"))
	if !endsEmptyLine || !r.hasHeaders {
		return
	}
	r.end(found)
	r.emptyLines++
	r.inHead = r.hasCR && !r.justRead("\r\n\r\n")
	if len(r.head) == longestPartHead || r.emptyLines > 2 { // to match it again at each line would take too long
		r.inValue, r.encoded = true, true
		return
	}
	head := strings.Map(plainSpace, unquote(string(r.head)))
	r.inValue = mayNameMethod(head) || mayNameMethod(unfold(head))
	r.encoded = r.inValue && isEncoded.MatchString(unfold(head))
}

// plainSpace turns a space of any kind, as Go's parser skips them, into the usual one.
func plainSpace(c rune) rune {
	if c != '\r' && c != '\n' && unicode.IsSpace(c) {
		return ' '
	}
	return c
}

// mayNameMethod spares most heads the slow match.
func mayNameMethod(head string) bool {
	return containsAny(strings.ToLower(head), "method", "*", "?", "%") && namesMethod.MatchString(head)
}

func (r *partsReader) takeValue(b byte, found *methodList) {
	switch {
	case len(r.value) == 0 && (b <= ' ' || b > '~'):
	case b == '-': // no method has one, and every delimiter has
		r.end(found)
	case len(r.value) < longestPartValue:
		r.value = append(r.value, b)
	case r.encoded:
		found.addAll()
		r.end(found)
	default:
		r.end(found)
	}
}

func (r *partsReader) end(found *methodList) {
	readings := [][]byte{r.value}
	if r.encoded && len(r.value) > 0 {
		// Each gives what it had decoded by the first fault.
		printable, _ := io.ReadAll(quotedprintable.NewReader(bytes.NewReader(r.value)))
		binary, _ := base64.RawStdEncoding.AppendDecode(nil, bytes.Map(onlyBase64, r.value))
		readings = append(readings, printable, binary)
	}
	for _, reading := range readings {
		var value word
		for _, b := range reading {
			value.take(b)
		}
		found.add(&value)
	}
	r.inValue, r.value = false, r.value[:0]
}

// onlyBase64 drops what lenient decoders skip.
func onlyBase64(c rune) rune {
	if c == '+' || c == '/' || c < '~' && c != '_' && c != '.' && isInWords(byte(c)) {
		return c
	}
	return -1
}
