package custody

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAnInboxAdmitsEachFrameAtMostOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		in, admitted, highest := new(inbox), map[uint64]bool{}, uint64(0)
		for _, sequence := range rapid.SliceOfN(rapid.Uint64Range(1, 1000), 1, 500).Draw(t, "sequences") {
			switch recent := sequence+uint64(len(in.seen)) > highest; {
			case !in.admit(sequence):
				if recent && !admitted[sequence] {
					t.Fatalf("%d was dropped, though the highest is %d", sequence, highest)
				}
			case admitted[sequence]:
				t.Fatalf("%d was admitted twice", sequence)
			default:
				admitted[sequence], highest = true, max(highest, sequence)
			}
		}
	})
}
