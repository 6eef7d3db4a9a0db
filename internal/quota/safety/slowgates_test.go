package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAWindowIsCalledSpentThoughNeighboursAreSlowToAnswer(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, slow bool) {
		if slow && knownbug.Shows(t, "T17", "calls of a spent window were told to retry") {
			return
		}
		c, late, empty := newCallers(t, 1), 0, 0
		if slow {
			c.near = 300 * time.Millisecond
		}
		for lastPaid := c.now; c.now.Sub(lastPaid) < 30*time.Second; {
			c.step(func(_ *gate, outcome grant.Outcome) {
				if outcome == grant.Paid {
					lastPaid = c.now
				} else if c.now.Sub(lastPaid) > 20*time.Second {
					if late++; outcome != grant.Reached {
						empty++
					}
				}
			})
		}
		if empty > 0 {
			t.Errorf("%d of %d calls of a spent window were told to retry", empty, late)
		}
	})
}
