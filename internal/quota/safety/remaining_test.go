package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A client spends 150 at one gate. That stops while it has no link to its neighbours, and starts again with its disk.
// In the control it still reaches the log as it stops.
func TestRateLimitKeepsWhatWasSpentThroughARestartInACut(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, cutFromTheLog bool) {
		c := newCluster(t, "east/gate-0", "east/gate-1", "east/gate-2", "west/gate", "north/gate", "south/gate", "centre/gate")
		c.farewellsWait = true
		c.put(perHalfHour, limit{units: 1000})
		c.run(3 * time.Second)
		g, spent := c.gates[0], 0
		for range 30 {
			spent += g.call(perHalfHour, min(10, 150-spent))
			c.run(100 * time.Millisecond)
		}

		setUnlinked := func(unlinked bool) {
			for _, other := range c.gates {
				other.paused = unlinked
			}
		}
		g.leaving = true
		c.run(3 * time.Second)
		setUnlinked(true)
		if g.stop(); cutFromTheLog {
			c.commands = nil
		}
		c.run(300 * time.Millisecond)
		setUnlinked(false)
		g = c.start(g.name)
		var bill grant.Bill
		for _, wait := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
			c.run(wait)
			spent += g.call(perHalfHour, 1)
			if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
				spent++
			}
		}
		if bill.Outcome != grant.Paid {
			t.Fatalf("a call came to %v", bill.Outcome)
		} else if left := bill.Lines[0].Remaining; left != int64(1000-spent) {
			t.Errorf("after %d calls of 1,000, %d are said to remain", spent, left)
		}
	})
}
