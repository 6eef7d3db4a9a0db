package batch

import (
	"bytes"
	"slices"
	"testing"
)

func TestAGlimpseAgreesWithTheWholeCall(t *testing.T) {
	for _, id := range []uint64{0, 1, 1 << 20, 1<<56 - 1, 1 << 63} {
		for _, key := range []int{0, 1, 127, 128} {
			for _, uri := range []int{1, 200, 20_000} {
				msg := AppendCall(AppendCall(nil, &Call{ID: id, Key: bytes.Repeat([]byte("k"), key), Method: []byte("GET"), URI: make([]byte, uri)}), &Call{ID: 2})
				var c Call
				var g Glimpse
				want, _ := NextCall(msg, &c)
				if rest, err := SkipCall(msg, &g); err != nil || len(rest) != len(want) || g.ID != id || !bytes.Equal(g.Key, c.Key) {
					t.Errorf("a call with the id %d, a key of %d bytes and a URI of %d is seen as %+v (%v)", id, key, uri, g, err)
				}
			}
		}
	}
}

func FuzzSkipCall(f *testing.F) {
	f.Add(AppendCall(nil, &Call{ID: 300, Key: []byte("a key of some length"), Method: []byte("GET")}))
	f.Fuzz(func(t *testing.T, msg []byte) {
		want, fault := NextCall(msg, new(Call))
		if rest, err := SkipCall(slices.Clip(msg), new(Glimpse)); fault == nil && (err != nil || len(rest) != len(want)) {
			t.Errorf("%x leaves %d bytes (%v); want %d", msg, len(rest), err, len(want))
		}
	})
}

func TestAFormGivesTheSameBytesAsItsAnswer(t *testing.T) {
	a := Answer{ID: 1 << 40, Reason: Overloaded, RetryAfter: 1}
	if got, want := FormOf(a).Append(nil, a.ID), AppendAnswer(nil, &a); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
