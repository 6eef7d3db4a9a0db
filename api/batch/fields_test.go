package batch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestNumbersOfEverySizeAreWrittenAsProtobufWritesThem(t *testing.T) {
	for bit := range 65 {
		for _, v := range []uint64{1<<bit - 1, 1 << bit, rand.Uint64() >> bit, rand.Uint64() >> bit} {
			want := protowire.AppendVarint(protowire.AppendTag([]byte{7}, 15, protowire.VarintType), v)
			for room := range 12 {
				if got := appendPresent(append(make([]byte, 0, 1+room), 7), 15, v); !bytes.Equal(got, want) {
					t.Fatalf("%#x with room for %d bytes: got %x; want %x", v, room, got, want)
				}
			}
		}
	}
}

func TestNestedMessagesOfEverySizeAreWrittenAsProtobufWritesThem(t *testing.T) {
	for _, size := range []int{0, 127, 128, 300, 1<<14 - 1, 1 << 14} {
		body := bytes.Repeat([]byte("abc"), size)[:size]
		msg, start := begin([]byte{7}, 1)
		if got := end(append(msg, body...), start); !bytes.Equal(got, protowire.AppendBytes([]byte{7, 1<<3 | 2}, body)) {
			t.Errorf("%d bytes: got %.20x", size, got)
		}
	}
}
