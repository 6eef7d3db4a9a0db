package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestTheFirstRateLimitAfterARestartIsExact(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, atOnce bool) {
		wait := 2 * time.Second
		if atOnce {
			if wait = 0; knownbug.Shows(t, "RC3", "are said to remain") {
				return
			}
		}
		wantExactAfterARestart(t, false, wait)
	})
}

func TestRateLimitIsExactBeforeAHandOverFromACutArrives(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, cutOff bool) {
		if cutOff && knownbug.Shows(t, "TR2", "are said to remain") {
			return
		}
		wantExactAfterARestart(t, cutOff, 700*time.Millisecond)
	})
}

// wantExactAfterARestart spends 150 at a gate, and restarts it with its disk. After a wait, it judges 2 s of headers.
func wantExactAfterARestart(t *testing.T, stopsCutOff bool, wait time.Duration) {
	c := newCluster(t, "east/gate-0", "east/gate-1", "east/gate-2", "west/gate", "north/gate", "south/gate", "centre/gate")
	c.farewellsWait = true
	c.put(perHalfHour, limit{units: 1000})
	c.run(3 * time.Second)
	g, spent := c.gates[0], 0
	for range 30 {
		spent += g.call(perHalfHour, min(10, 150-spent))
		c.run(100 * time.Millisecond)
	}
	g.leaving = true
	c.run(3 * time.Second)
	for _, other := range c.gates {
		other.paused = stopsCutOff
	}
	if g.stop(); stopsCutOff {
		c.commands = nil
	}
	c.run(300 * time.Millisecond)
	for _, other := range c.gates {
		other.paused = false
	}
	g = c.start(g.name)
	judged := 0
	for since := time.Duration(0); since < wait+2*time.Second; since += 100 * time.Millisecond {
		c.run(100 * time.Millisecond)
		spent += g.call(perHalfHour, 1)
		var bill grant.Bill
		if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome != grant.Paid {
			continue
		}
		if spent++; since < wait {
			continue
		}
		if judged++; bill.Lines[0].Remaining != int64(1000-spent) {
			t.Fatalf("%v after the start and %d calls of 1,000, %d are said to remain", since, spent, bill.Lines[0].Remaining)
		}
	}
	if judged == 0 {
		t.Error("no call was allowed")
	}
}
