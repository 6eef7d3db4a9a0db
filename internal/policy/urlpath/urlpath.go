// Package urlpath turns a request's URI into the one path that rules see.
//
// A rule protects a path only if the gate and the server behind it read that
// path alike. Servers agree on percent-decoding, so that is done. They disagree
// on dot segments, doubled slashes, encoded slashes, backslashes, semicolons and
// second decodings, and each disagreement has been somebody's way past a rule.
// Whichever reading we picked would be wrong for some server, so those are refused.
package urlpath

import (
	"bytes"
	"errors"
	"math/bits"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// Bounds on a URI. Rules are looked up once for each segment, so depth is a cost.
const (
	MaxURI   = 8192 // bytes, query included
	MaxDepth = 64
)

var (
	errLong     = errors.New("the URI is longer than 8192 bytes")
	errRelative = errors.New("the URI is missing or does not begin with /")
	errFragment = errors.New("the URI holds a #")
	errRaw      = errors.New("the path holds a space, a control character, a backslash or a semicolon")
	errEscape   = errors.New("the path holds a % that two hex digits do not follow")
	errEncoded  = errors.New(`the path holds an encoded control character, or an encoded / \ ; ? # or %`)
	errSegment  = errors.New("the path holds an empty segment or a dot segment")
	errDeep     = errors.New("the path has more than 64 segments")
	errText     = errors.New("the path is not UTF-8, or holds a control character")
)

// What a byte of a path is, as bits that can be gathered in one pass.
const (
	slash = 1 << iota
	dot
	badRaw     // refused where it stands for itself
	badEncoded // refused where it is percent-encoded
	escape
	nonASCII
	ending // of the path

	unusual = badRaw | escape | nonASCII | ending
)

var class = func() (c [256]uint8) {
	for b := range c {
		switch {
		case b < ' ', b == 0x7f, b == '\\', b == ';':
			c[b] = badRaw | badEncoded
		case b == '/':
			c[b] = badEncoded | slash
		case b == '.':
			c[b] = dot
		case b == '?', b == '#':
			c[b] = badEncoded | ending
		case b == '%':
			c[b] = badEncoded | escape
		case b == ' ':
			c[b] = badRaw
		case b >= utf8.RuneSelf:
			c[b] = nonASCII
		}
	}
	return c
}()

// A Path is what rules see of a URI. It is just small enough for the compiler to keep in registers.
type Path struct {
	Text    string // a part of the URI or of the scratch space, and good only as long as they are
	Slashes uint64 // bit n is set if byte n is a slash
	Depth   int32  // its segments
	IsASCII bool
}

// Normalize returns the URI's path, decoded. If it needs decoding, *scratch is overwritten and grown as needed.
func Normalize(uri []byte, scratch *[]byte) (Path, error) {
	switch {
	case len(uri) > MaxURI:
		return Path{}, errLong
	case len(uri) == 0 || uri[0] != '/':
		return Path{}, errRelative
	}
	if p, ok := plain(uri); ok {
		return p, nil
	}
	return careful(uri, scratch)
}

// scanned is how many bytes of a URI plain looks at together.
const scanned = 64

// scan returns a bit for each slash, each dot and each unusual byte, among at most 64.
func scan(head []byte) (slashes, dots, others uint64) {
	const run = 8 // bytes, whose three sets of bits are gathered in one word
	if len(head) < run {
		padded := [run]byte{'a', 'a', 'a', 'a', 'a', 'a', 'a', 'a'}
		copy(padded[:], head)
		head = padded[:]
	}
	for next := 0; next < len(head); next += run {
		from := min(next, len(head)-run) & 63 // the last run may overlap the one before
		b, c := (*[run]byte)(head[from:]), &spreadClass
		sets := c[b[0]] + 2*c[b[1]] + 4*c[b[2]] + 8*c[b[3]] + 16*(c[b[4]]+2*c[b[5]]+4*c[b[6]]+8*c[b[7]])
		slashes |= uint64(uint8(sets)) << from
		dots |= uint64(uint8(sets>>run)) << from
		others |= uint64(sets>>(2*run)) << from
	}
	return slashes, dots, others
}

// spreadClass has bit 0 set for a slash, bit 8 for a dot, and bit 16 for an unusual byte.
var spreadClass = func() (spread [256]uint32) {
	for b, c := range class {
		spread[b] = uint32(c&slash) | uint32(c&dot/dot)<<8 | uint32(min(c&unusual, 1))<<16
	}
	return spread
}()

// scanFrom is scan for the bytes from an offset on, of which there must be some.
func scanFrom(text []byte, from int) (slashes, dots, others uint64) {
	piece := text[from:min(len(text), from+scanned)]
	if hasWide {
		return scanWide(piece)
	}
	return scan(piece)
}

// plain reads, in one pass, a URI whose path has nothing to decode or to refuse.
func plain(uri []byte) (p Path, ok bool) {
	slashes, dots, others := scanFrom(uri, 0)
	n, doubtful := inPath(&slashes, dots, others)
	p.Slashes, p.Depth = slashes, int32(bits.OnesCount64(slashes))
	for from := scanned; from == n && from < len(uri); from += scanned {
		afterSlash := slashes >> (scanned - 1)
		slashes, dots, others = scanFrom(uri, from)
		more, doubts := inPath(&slashes, dots, others)
		n, doubtful, p.Depth = n+more, doubtful|doubts|afterSlash&(slashes|dots), p.Depth+int32(bits.OnesCount64(slashes))
	}
	n = min(n, len(uri))
	if uri[n-1] == '/' { // which begins no segment
		p.Depth--
	}
	if doubtful != 0 || p.Depth > MaxDepth || n < len(uri) && (uri[n] != '?' || bytes.IndexByte(uri[n:], '#') >= 0) {
		return Path{}, false
	}
	p.Text, p.IsASCII = unsafe.String(&uri[0], n), true
	return p, true
}

// inPath returns how many bytes of a piece come before an unusual one, and a bit for each slash or dot that follows a slash among those.
// It drops the slashes that come later.
func inPath(slashes *uint64, dots, others uint64) (n int, doubtful uint64) {
	*slashes &= (others - 1) &^ others
	return bits.TrailingZeros64(others), *slashes << 1 & (*slashes | dots)
}

// careful reads any URI that begins with a slash.
func careful(uri []byte, scratch *[]byte) (p Path, err error) {
	if bytes.IndexByte(uri, '#') >= 0 {
		return p, errFragment
	}
	path, _, _ := bytes.Cut(uri, []byte("?"))
	path, seen, err := decode(path, scratch)
	if err != nil {
		return p, err
	}
	if p.IsASCII = seen&nonASCII == 0; !p.IsASCII && (!utf8.Valid(path) || hasWideControl(path)) {
		return Path{}, errText
	}
	if p.Depth, err = segments(path); err != nil {
		return Path{}, err
	}
	p.Slashes, _, _ = scanFrom(path, 0)
	p.Text = unsafe.String(&path[0], len(path))
	return p, nil
}

// hasWideControl reports whether UTF-8 has a control character that is not ASCII. Those are U+0080 to U+009F.
func hasWideControl(text []byte) bool {
	for {
		at := bytes.IndexByte(text, 0xc2)
		if at < 0 || text[at+1] < 0xa0 {
			return at >= 0
		}
		text = text[at+2:]
	}
}

// decode returns a path with its escapes decoded, and the classes of its unusual bytes. It visits only those, and copies what lies between.
func decode(path []byte, scratch *[]byte) (_ []byte, seen uint8, err error) {
	decoded, copied := (*scratch)[:0], 0
	for from := 0; from < len(path); from += scanned {
		for _, _, others := scanFrom(path, from); others != 0; others &= others - 1 {
			at := from + bits.TrailingZeros64(others)
			if seen |= class[path[at]]; seen&badRaw != 0 {
				return nil, 0, errRaw
			} else if path[at] != '%' {
				continue
			}
			if at+3 > len(path) || digits[path[at+1]]|digits[path[at+2]] > 15 {
				return nil, 0, errEscape
			}
			b := digits[path[at+1]]<<4 | digits[path[at+2]]
			if class[b]&badEncoded != 0 {
				return nil, 0, errEncoded
			}
			if copied < at {
				decoded = append(decoded, path[copied:at]...)
			}
			decoded, copied, seen = append(decoded, b), at+3, seen|class[b]&nonASCII
		}
	}
	if copied == 0 {
		return path, seen, nil
	}
	*scratch = append(decoded, path[copied:]...)
	return *scratch, seen, nil
}

// digits has the value of each hex digit, and 255 for any other byte.
var digits = func() (values [256]byte) {
	for b := range values {
		values[b] = byte(strings.IndexByte("0123456789abcdef", strings.ToLower(string(rune(b)))[0]))
	}
	return values
}()

// segments counts a path's segments. Each needs more than dots and spaces,
// since some servers trim spaces and would then read ".. " as "..".
func segments(path []byte) (n int32, err error) {
	for i := 1; i < len(path); i++ {
		for i < len(path) && (path[i] == '.' || path[i] == ' ') {
			i++
		}
		if i == len(path) || path[i] == '/' {
			return 0, errSegment
		}
		if n++; n > MaxDepth {
			return 0, errDeep
		}
		rest := bytes.IndexByte(path[i:], '/')
		if rest < 0 {
			break
		}
		i += rest
	}
	return n, nil
}
