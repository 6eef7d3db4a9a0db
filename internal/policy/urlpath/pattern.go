package urlpath

import (
	"encoding/binary"
	"errors"
	"strings"
	"unicode"
)

// A Pattern stands for some whole paths. It is a byte with its depth and perhaps anyDeeper, its Clue, and then the folded texts between its stars,
// each after two bytes of length, without a last "/**" or "/". It is a string so that it can be stored within another.
type Pattern string

const (
	anyDeeper   = 0x80
	clueBytes   = 8
	patternHead = 3 + clueBytes // with the clue's segment and size
)

// Clue returns how a segment begins in every path that fits, as a word with its first byte lowest, and which bits of that count.
// It is the last segment that is no star, in which a tenant's patterns differ most. The first has the number zero.
func (p Pattern) Clue() (segment int, word, mask uint64) {
	head := (*[patternHead]byte)([]byte(p[:patternHead]))
	return int(head[1]), binary.LittleEndian.Uint64(head[3:]), 1<<(8*uint(head[2])) - 1
}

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
	packed := make([]byte, patternHead)
	packed[0] = depth
	for n, segment := range strings.Split(Fold(text), "/")[1:] {
		if segment != "*" {
			packed[1], packed[2] = byte(n), byte(copy(packed[3:], segment))
		}
	}
	for piece := range strings.SplitSeq(Fold(text), "*") {
		packed = append(binary.LittleEndian.AppendUint16(packed, uint16(len(piece))), piece...)
	}
	return Pattern(packed), nil
}

// FoldRune gives one rune for all that some server takes for the same letter.
func FoldRune(r rune) rune {
	switch {
	case uint32(r) < uint32(len(foldedRunes)):
		return rune(foldedRunes[r])
	case r < 0x10a0, 0x2e00 <= r && r < 0xa640, 0xac00 <= r && r < 0xff00: // the scripts of most of Asia have no case
		return r
	}
	return foldBySearch(r)
}

func foldBySearch(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }

// foldedRunes has most of Latin, and Greek, Cyrillic and Armenian.
var foldedRunes = func() (folded [0x590]uint16) {
	for r := range folded {
		folded[r] = uint16(foldBySearch(rune(r)))
	}
	return folded
}()

// Fold returns a text in one case.
func Fold(text string) string { return strings.Map(FoldRune, text) }

// Literal returns the normalised path that is written just so, if there is one.
func Literal(text string) (Path, bool) {
	path, err := Normalize([]byte(strings.ReplaceAll(text, " ", "%20")), new([]byte))
	return path, err == nil && path.Text == text
}

// Matches reports whether a normalised, folded path of some depth fits the pattern. It reads each byte of the two at most once.
// It ignores a slash at the end of the path, since many servers do, and a caller could escape a limit by adding one.
func (p Pattern) Matches(path string, depth int) bool {
	if want := int(p[0] &^ anyDeeper); depth < want || depth > want && p[0]&anyDeeper == 0 {
		return false
	}
	for rest := string(p[patternHead:]); ; {
		end := 2 + int(binary.LittleEndian.Uint16([]byte(rest[:2])))
		after, found := strings.CutPrefix(path, rest[2:end])
		if rest = rest[end:]; !found || rest == "" {
			return found && (after == "" || after[0] == '/')
		}
		path = ""
		if slash := strings.IndexByte(after, '/'); slash >= 0 { // a star takes all before it
			path = after[slash:]
		}
	}
}
