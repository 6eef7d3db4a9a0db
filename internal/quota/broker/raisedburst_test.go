package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The burst is half of its region's new share. In the control the limit was always 1,000.
func TestABurstWithinItsRegionsSharePassesAfterARaise(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, raised bool) {
		first := terms{limit: 1000}
		if raised {
			if first.limit = 100; knownbug.Shows(t, "burst-after-a-raise", "of 100 calls were allowed") {
				return
			}
		}
		w := newWorld(t, 1, account.Month, 5, 1)
		w.put(0, first)
		w.run(time.Second)
		w.put(0, terms{limit: 1000})
		w.run(4 * time.Second)
		if allowed := w.gates[0].allows(100); allowed < 100 {
			t.Errorf("%d of 100 calls were allowed", allowed)
		}
	})
}
