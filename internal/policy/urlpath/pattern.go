package urlpath

import (
	"encoding/binary"
	"errors"
	"strings"
)

// A Pattern stands for some whole paths. It is a byte with its depth and perhaps anyDeeper, and then the texts between its stars,
// each after two bytes of length, without a last "/**" or "/". It is a string so that it can be stored within another.
type Pattern string

const anyDeeper = 0x80

var (
	errPattern = errors.New("no normalised path fits it; write it decoded and with no query, as in /v1/charges/*/capture")
	errStar    = errors.New("a * must be a whole segment, and only the last segment may be **, as in /v1/charges/*/refunds/**")
)

// ParsePattern reads a path in which a segment * stands for any one segment, and a last ** for any number, even none.
func ParsePattern(text string) (Pattern, error) {
	path, ok := Literal(text)
	if !ok {
		return "", errPattern
	}
	depth := byte(path.Depth)
	text, isOpen := strings.CutSuffix(strings.TrimSuffix(text, "/"), "/**")
	if isOpen {
		depth = (depth - 1) | anyDeeper
	}
	for segment := range strings.SplitSeq(text, "/") {
		if segment != "*" && strings.Contains(segment, "*") {
			return "", errStar
		}
	}
	packed := []byte{depth}
	for piece := range strings.SplitSeq(text, "*") {
		packed = appendPiece(packed, piece)
	}
	return Pattern(packed), nil
}

// Map returns the pattern with each text between its stars replaced. The function must keep slashes as they are.
func (p Pattern) Map(replace func(string) string) Pattern {
	packed := []byte{p[0]}
	for rest := string(p[1:]); rest != ""; {
		var piece string
		piece, rest = cutPiece(rest)
		packed = appendPiece(packed, replace(piece))
	}
	return Pattern(packed)
}

func appendPiece(packed []byte, piece string) []byte {
	return append(binary.LittleEndian.AppendUint16(packed, uint16(len(piece))), piece...)
}

func cutPiece(packed string) (piece, rest string) {
	end := 2 + int(binary.LittleEndian.Uint16([]byte(packed[:2])))
	return packed[2:end], packed[end:]
}

// Literal returns the normalised path that is written just so, if there is one.
func Literal(text string) (Path, bool) {
	path, err := Normalize([]byte(strings.ReplaceAll(text, " ", "%20")), new([]byte))
	return path, err == nil && path.Text == text
}

// Matches reports whether a normalised path of some depth fits the pattern. It reads each byte of the two at most once.
// It ignores a slash at the end of the path, since many servers do, and a caller could escape a limit by adding one.
func (p Pattern) Matches(path string, depth int) bool {
	if want := int(p[0] &^ anyDeeper); depth < want || depth > want && p[0]&anyDeeper == 0 {
		return false
	}
	for rest := string(p[1:]); ; {
		var piece string
		piece, rest = cutPiece(rest)
		after, found := strings.CutPrefix(path, piece)
		if !found || rest == "" {
			return found && (after == "" || after[0] == '/')
		}
		path = ""
		if slash := strings.IndexByte(after, '/'); slash >= 0 { // a star takes all before it
			path = after[slash:]
		}
	}
}
