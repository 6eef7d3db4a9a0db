package urlpath

import (
	"bytes"
	"testing"
)

func TestBothScansAgreeOnEveryByteInEveryPlace(t *testing.T) {
	if !hasWide {
		t.Skip("this processor has no AVX-512, and so uses only one")
	}
	for size := 1; size <= scanned; size++ {
		for at := range size + 1 { // the last is past the end, and must not be seen
			uri := bytes.Repeat([]byte("/a."), scanned)
			for b := range 256 {
				uri[at] = byte(b)
				slashes, dots, others := scan(uri[:size])
				if s, d, o := scanWide(uri[:size]); s != slashes || d != dots || o != others {
					t.Fatalf("%q: got %x %x %x; want %x %x %x", uri[:size], s, d, o, slashes, dots, others)
				}
			}
		}
	}
}
