package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The client moves to another region. In the control it waits for the 3 minutes that the manual names.
func TestRateLimitCountsCallsAtOtherGates(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, soon bool) {
		if soon && knownbug.Shows(t, "remaining-too-high", `after 101 calls of 1,000,000, \d+ are said to remain`) {
			return
		}
		w := newWorld(t, 1, day, 2, 1)
		w.put(0, terms{limit: 1_000_000})
		w.run(time.Second)
		w.gates[0].allows(1) // after a first burst the header is exact
		w.run(time.Second)
		w.gates[0].allows(99)
		if w.run(5 * time.Second); !soon {
			w.run(3 * time.Minute)
		}
		if left := w.gates[1].ask(0).Lines[0].Remaining; left != 1_000_000-101 {
			t.Errorf("after 101 calls of 1,000,000, %d are said to remain", left)
		}
	})
}

func TestAFirstBurstPassesAndRateLimitCountsItAtOtherGates(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1_000_000})
	w.run(time.Second)
	allowed := w.gates[0].allows(100)
	w.run(5 * time.Second)
	if left := w.gates[1].ask(0).Lines[0].Remaining; allowed != 100 || left != 1_000_000-101 {
		t.Errorf("%d of 100 calls were allowed, and after one more %d of 1,000,000 are said to remain", allowed, left)
	}
}
