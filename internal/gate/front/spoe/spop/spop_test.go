package spop

import (
	"bytes"
	"math"
	"testing"
)

func TestVarintsHaveTheSizesThatTheProtocolGives(t *testing.T) {
	for n, size := range map[uint64]int{0: 1, 239: 1, 240: 2, 2287: 2, 2288: 3, 264431: 3, 264432: 4, 33818864: 5, math.MaxUint64: 10} {
		b := AppendVarint(nil, n)
		whole, short := Reader{Rest: b}, Reader{Rest: b[:len(b)-1]}
		if got := whole.Varint(); len(b) != size || got != n || whole.Failed || short.Varint() != 0 || !short.Failed {
			t.Errorf("%d is written as %x, and read as %d", n, b, got)
		}
	}
}

func FuzzNext(f *testing.F) {
	frame := AppendFrame(nil, Notify, ID{300, 1}, AppendNumber(AppendString(nil, "a", "b"), "c", Int64, 1<<40))
	for _, seed := range [][]byte{frame, frame[:9], {0, 0, 0, 0}, {0, 0, 0, 2, 3, 0}, []byte("GET / HTTP/1.1")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, _ := Next(b, LeastFrame)
		if frame.Size == 0 {
			return
		}
		again, err := Next(AppendFrame(nil, frame.Type, frame.ID, frame.Payload), LeastFrame)
		if err != nil || again.Type != frame.Type || again.ID != frame.ID || !bytes.Equal(again.Payload, frame.Payload) {
			t.Fatalf("%+v came back as %+v: %v", frame, again, err)
		}
		for r := (Reader{Rest: frame.Payload}); len(r.Rest) > 0; r.Value() {
			r.Bytes()
		}
	})
}
