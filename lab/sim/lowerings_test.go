package sim

import (
	"testing"
	"time"
)

// In these the audit fails a lowering that does not hold in time.

// lowerAFloodedLimit plays a story in which lower is to be called, and then lets the flood go on.
func lowerAFloodedLimit(t *testing.T, boots bool, story func(w *world, lower func())) {
	plot := Plot{Name: t.Name(), play: func(w *world) {
		w.boots = boots
		w.startQuota()
		w.put(w.working(), 0, 60, 1)
		w.wait(8 * time.Second)
		story(w, func() { w.put(w.working(), 0, 7, 1) })
		w.getsItsShare(7)
	}}
	if _, err := Run(plot, 0, nil); err != nil {
		t.Fatal(err)
	}
}

// The keepers die between a lowering and its seal.
func TestALoweringStillHoldsWhenItsSealComesLate(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		for after := 100 * time.Millisecond; after < 600*time.Millisecond; after += 100 * time.Millisecond {
			lowerAFloodedLimit(t, false, func(w *world, lower func()) {
				lower()
				if w.wait(after); isLate {
					for _, k := range w.keepers {
						k.end()
						w.after(2*loweringGrace, k.start)
					}
					w.wait(2 * loweringGrace)
				}
				w.recover()
			})
		}
	}
}

func TestALoweringHoldsInTimeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, boots := range []bool{false, true} {
		lowerAFloodedLimit(t, boots, func(w *world, lower func()) {
			w.powerCut()
			w.recover()
			lower()
			w.wait(longestStall)
		})
	}
}
