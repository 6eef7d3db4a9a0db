package safety

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A flood spends a stray unit before anybody can be told that there is none. Single calls leave it where it is.
// Frames here take longer than a holder has to answer, so gates often stand in for theirs.
func TestSingleCallsAreNotToldTooSoonThatAWindowIsSpent(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{892, 12331} { // in these, a gate that stood in was sent the last unit
		callSingly(t, seed)
	}
	for i := range *forecasts {
		callSingly(t, *firstForecast+i)
	}
}

func callSingly(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 7))
	c, units, spent := newCluster(t, drawGates(r)...), 10+r.IntN(60), 0
	c.put(perHalfHour, limit{units: int64(units)})
	c.run(time.Second)
	calls, gap := 1+r.IntN(3), time.Duration(1+r.IntN(3))*150*time.Millisecond
	for step := 0; step < 400 && spent < units; step++ {
		c.run(gap)
		for range calls {
			g := c.gates[r.IntN(len(c.gates))]
			var bill grant.Bill
			switch g.Table.Charge([]uint32{1}, g.Now(), true, &bill); {
			case bill.Outcome == grant.Wait:
				g.Await(&bill)
			case bill.Outcome == grant.Paid:
				spent++
			case bill.Outcome == grant.Reached && spent < units:
				t.Errorf("seed %d: %s said limit_reached at %d of %d", seed, g.name, spent, units)
				return
			}
		}
	}
}

// A lone caller is in step with the frames. Other regions are asked only once a call has been refused, so a call
// that waits must be charged again, as a gate does when the wait is over.
func TestALoneCallerIsToldThatAWindowIsSpent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 7))
		c, units, spent := newCluster(t, drawGates(r)...), 10+r.IntN(30), 0
		c.put(perHalfHour, limit{units: int64(units)})
		c.run(time.Second)
		g, gap := c.gates[r.IntN(len(c.gates))], time.Duration(1+seed%12)*150*time.Millisecond
		var bill grant.Bill
		for refusedFor := time.Duration(0); bill.Outcome != grant.Reached && refusedFor < 20*time.Second; refusedFor += gap {
			c.run(gap)
			if g.Table.Charge([]uint32{1}, g.Now(), true, &bill); bill.Outcome == grant.Wait {
				g.Await(&bill)
				g.Table.Charge([]uint32{1}, g.Now(), false, &bill)
			}
			if bill.Outcome == grant.Paid {
				spent, refusedFor = spent+1, 0
			}
		}
		if reached := bill.Outcome == grant.Reached; spent != units || !reached {
			t.Errorf("seed %d: %d calls of %d were allowed; told limit_reached: %v", seed, spent, units, reached)
		}
	}
}
