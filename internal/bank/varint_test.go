package bank

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzNumbersAreVarints(f *testing.F) {
	for shift := range 64 {
		f.Add(uint64(1)<<shift, uint8(shift))
		f.Add(uint64(1)<<shift-1, uint8(shift+7))
		f.Add(uint64(0x9e3779b97f4a7c15)>>shift, uint8(shift+3))
	}
	f.Fuzz(func(t *testing.T, n uint64, spare uint8) {
		c := coder{b: make([]byte, 0, spare%16)}
		if number(&c, &n); !bytes.Equal(c.b, binary.AppendUvarint(nil, n)) {
			t.Fatalf("%d is written as %x", n, c.b)
		}
		rest := bytes.Repeat([]byte{0xff}, int(spare%12))
		var read uint64
		r := reader(append(c.b, rest...))
		if number(&r, &read); read != n || r.failed || !bytes.Equal(r.b, rest) {
			t.Fatalf("%d is read as %d, and leaves %x", n, read, r.b)
		}
	})
}
