package http1

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// A class is a set of bytes from RFC 9110.
type class uint8

const (
	text class = 1 << iota
	visible
	token
	hexDigit
	digit
)

var classes = func() (all [256]class) {
	for i := range all {
		c := rune(i)
		for class, in := range map[class]bool{
			text:     c >= ' ' && c != 0x7f || c == '\t',
			visible:  c > ' ' && c != 0x7f,
			token:    c > ' ' && c < 0x7f && !strings.ContainsRune(`"(),/:;<=>?@[\]{}`, c),
			hexDigit: strings.ContainsRune("0123456789abcdefABCDEF", c),
			digit:    c >= '0' && c <= '9',
		} {
			if in {
				all[i] |= class
			}
		}
	}
	return all
}()

// span counts the bytes of a class with which b begins.
func span(b []byte, of class) int {
	for i, c := range b {
		if classes[c]&of == 0 {
			return i
		}
	}
	return len(b)
}

// spanText is span for text. It passes eight bytes at a time while none is a control character, since cookies and JWTs are long.
func spanText(b []byte) (n int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; len(b)-n >= 8; n += 8 {
		word := binary.LittleEndian.Uint64(b[n:])
		// Subtracting from each byte sets the high bit of the first that is below a space, or is 0x7f, and of none before it.
		if odd := ((word - ' '*ones) | ((word ^ 0x7f*ones) - ones)) &^ word & highs; odd != 0 {
			n += bits.TrailingZeros64(odd) / 8
			break
		}
	}
	return n + span(b[n:], text)
}

func trim(b []byte) []byte {
	for len(b) > 0 && (b[0] == ' ' || b[0] == '\t') {
		b = b[1:]
	}
	for len(b) > 0 && (b[len(b)-1] == ' ' || b[len(b)-1] == '\t') {
		b = b[:len(b)-1]
	}
	return b
}

// is compares text with a word in lower case. Unicode's folding would take the Kelvin sign for a k.
func is(b []byte, word string) bool {
	if len(b) != len(word) {
		return false
	}
	for i, c := range b {
		if c|0x20 != word[i] { // among digits and hyphens, only a control character could pass
			return false
		}
	}
	return true
}

// size reads digits. All numbers that are too large for a body come out alike.
func size(digits []byte, base int) (n int) {
	for _, c := range digits {
		n = min(n*base+strings.IndexByte("0123456789abcdef", c|0x20), maxBody+1)
	}
	return n
}
