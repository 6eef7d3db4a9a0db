package policy

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"testing"
)

// These read eight bytes at a time, and one byte's carry could hide its neighbour's fault. So every pair is tried.

func TestFromHexAgreesWithTheStandardLibrary(t *testing.T) {
	for _, at := range []int{0, 1, 2, 3, 4, 5, 6, 7, 27, 2*tokenBytes - 2} {
		for pair := range 1 << 16 {
			var got, want [tokenBytes]byte
			digits := bytes.Repeat([]byte("09afAF5c"), tokenBytes/4)
			binary.LittleEndian.PutUint16(digits[at:], uint16(pair))
			_, err := hex.Decode(want[:], digits)
			if ok := fromHex(&got, (*[2 * tokenBytes]byte)(digits)); ok != (err == nil) || ok && got != want {
				t.Fatalf("%q: got %x, %v; want %x, %v", digits, got, ok, want, err)
			}
		}
	}
}

func TestPlainASCIIIsFromASpaceToATilde(t *testing.T) {
	plain := func(b byte) bool { return ' ' <= b && b <= '~' }
	for _, size := range []int{2, 7, 8, 9, 17} {
		for at := range size - 1 {
			text := bytes.Repeat([]byte(" ~"), size)[:size]
			for pair := range 1 << 16 {
				binary.LittleEndian.PutUint16(text[at:], uint16(pair))
				if got := isPlainASCII(borrow(text)); got != (plain(text[at]) && plain(text[at+1])) {
					t.Fatalf("%q: got %v", text, got)
				}
			}
		}
	}
}
