package reply

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A MethodFinder looks in a POST's body for the field _method, by which many frameworks take the call for another method.
//
// It reads the fields of a form, of a multipart form and of a JSON object as the body passes, and keeps little of it.
// The standard parsers would not do: they need whole fields in memory, and stop at faults that some servers pass over.
// Where servers differ it takes every reading, since to find too much only has more rules run.
type MethodFinder struct {
	found   methodList
	readers []fieldReader

	isForm bool
	isWide bool   // a type names UTF-16 or UTF-32
	start  []byte // the body's first bytes, up to widestUnit
}

// A fieldReader reads a body in one syntax, and adds the values of _method to a list.
type fieldReader interface {
	read(piece []byte, found *methodList)
	end(found *methodList)
}

const widestUnit = 4

var (
	charsetParameter = regexp.MustCompile(`charset\s*=([^;,]*)`)
	signs            = regexp.MustCompile(`[^a-z0-9]`)
	wideCharset      = regexp.MustCompile(`^(utf16|utf32|ucs2|ucs4)`)
	extendsASCII     = regexp.MustCompile(`^(utf8|(us)?ascii$|binary$|iso8859|latin|(windows|cp|ms)(125\d|874|93[26]|949|950|31j)$|koi8|euc|gb|big5|shiftjis|sjis|tis620|$)`)
)

// FindMethods returns a finder for a call's body, or nil if no server would look there.
func FindMethods(method string, contentTypes ...string) *MethodFinder {
	if method != "POST" {
		return nil
	}
	all := strings.Join(contentTypes, ",")
	types := strings.ToLower(all)
	isUntyped := len(contentTypes) == 0 || slices.ContainsFunc(contentTypes, namesNoType)
	if !isUntyped && !containsAny(types, "form", "multipart", "json") {
		return nil
	}
	f := &MethodFinder{isForm: isUntyped || strings.Contains(types, "urlencoded")}
	if containsAny(types, "multipart", "form-data") {
		boundary := boundaryIn(all)
		f.readers = append(f.readers, &partsReader{delimiter: []byte("--" + boundary)})
		f.isForm = f.isForm || boundary == "" // as Rack then reads it
	}
	for _, parameter := range charsetParameter.FindAllStringSubmatch(types, -1) {
		if charset := signs.ReplaceAllString(parameter[1], ""); wideCharset.MatchString(charset) {
			f.isWide = true
		} else if !extendsASCII.MatchString(charset) {
			f.readers = []fieldReader{unreadable{}}
		}
	}
	f.readers = append(f.readers, f.textReaders()...)
	return f
}

func namesNoType(contentType string) bool {
	contentType = strings.TrimSpace(contentType)
	return contentType == "" || contentType[0] == ';' || contentType[0] == ','
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

func (f *MethodFinder) textReaders() []fieldReader {
	if f.isForm {
		return []fieldReader{new(jsonReader), new(formReader)}
	}
	return []fieldReader{new(jsonReader)}
}

// Read takes the body's next piece, and reports whether that names a new method. The finder may be nil.
func (f *MethodFinder) Read(piece []byte, isLast bool) bool {
	if f == nil {
		return false
	}
	before := len(f.found)
	if earlier := len(f.start); earlier < widestUnit {
		f.start = append(f.start, piece[:min(len(piece), widestUnit-earlier)]...)
		if len(f.start) == widestUnit && (f.isWide || bytes.Contains(f.start, []byte{0})) { // some parsers of JSON go by the NULs
			f.addWideReaders(f.start[:earlier])
		}
	}
	for _, r := range f.readers {
		if r.read(piece, &f.found); isLast {
			r.end(&f.found)
		}
	}
	return len(f.found) > before
}

// addWideReaders reads the body as UTF-16 and UTF-32 too, in both byte orders.
func (f *MethodFinder) addWideReaders(missed []byte) {
	for _, layout := range []wideReader{{width: 2, low: 0}, {width: 2, low: 1}, {width: 4, low: 0}, {width: 4, low: 3}} {
		for _, text := range f.textReaders() {
			r := layout
			r.fieldReader = text
			r.read(missed, &f.found)
			f.readers = append(f.readers, &r)
		}
	}
}

// AddTo returns the call's URI with the methods in its query, where a gate looks for them.
func (f *MethodFinder) AddTo(uri string) string {
	if !strings.Contains(uri, "?") {
		uri += "?"
	}
	return uri + "&_method=" + strings.Join(f.found, "&_method=")
}

// A methodList has each of the overrides once at most.
type methodList []string

var overrides = []string{"GET", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS", "TRACE"}

func (l *methodList) add(value *word) {
	for _, method := range overrides {
		if value.is(method) && !slices.Contains(*l, method) {
			*l = append(*l, method)
		}
	}
}

// addAll is for a value that cannot be read.
func (l *methodList) addAll() { *l = slices.Clone(overrides) }

// unreadable reads a body in a charset such as UTF-7 or EBCDIC, which could spell any method.
type unreadable struct{}

func (unreadable) read(piece []byte, found *methodList) {
	if len(piece) > 0 {
		found.addAll()
	}
}

func (unreadable) end(*methodList) {}

// A wideReader passes on one byte for each code unit: its own if that is ASCII.
type wideReader struct {
	fieldReader
	width, low int // the bytes in a unit, and which is the least significant

	at   int
	unit [1]byte
}

func (r *wideReader) read(piece []byte, found *methodList) {
	const notASCII = 0x80
	for _, b := range piece {
		if r.at == r.low {
			r.unit[0] |= b
		} else if b != 0 {
			r.unit[0] |= notASCII
		}
		if r.at++; r.at == r.width {
			r.fieldReader.read(r.unit[:], found)
			r.at, r.unit[0] = 0, 0
		}
	}
}
