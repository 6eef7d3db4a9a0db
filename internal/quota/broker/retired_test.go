package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// retireWest takes the west out for good, after it has lost power or has stopped cleanly.
func (w *world) retireWest(dead bool) {
	for _, name := range []string{"west/gate-0", "west/keeper"} {
		if dead {
			w.named(name).vanish()
		} else {
			w.named(name).stop()
		}
	}
	w.run(10 * time.Second)
	w.setRegion("west", 1, quotasim.Retired)
	w.run(5 * time.Second)
}

// The west can have spent 20 of the first limit, and none of the raise.
func TestARetiredRegionIsDealtNoneOfARaise(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, dead bool) {
		if dead && knownbug.Shows(t, "MO3", "has put tenant 0 off .* with 800 of 1000 units spent") {
			return
		}
		w := newWorld(t, 1, day, 5, 1)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.retireWest(dead)
		w.put(0, terms{limit: 1000})
		w.run(5 * time.Second)
		if got := w.gates[0].spendAll(0); got < 980 {
			t.Errorf("%d calls of 1,000 were allowed", got)
		}
	})
}

func TestRateLimitLeavesOutWhatARetiredRegionForfeited(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, dead bool) {
		if dead && knownbug.Shows(t, "MO11", `the last allow said that [1-9]\d+ remain`) {
			return
		}
		w := newWorld(t, 1, day, 5, 1)
		w.declare(0, "west")
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.retireWest(dead)
		remaining := int64(-1)
		for range 1100 {
			switch bill := w.gates[0].ask(0); bill.Outcome {
			case grant.Paid:
				remaining = bill.Lines[0].Remaining
			case grant.Reached:
				if remaining != 0 {
					t.Errorf("the last allow said that %d remain", remaining)
				}
				return
			default:
				w.run(time.Second)
			}
		}
		t.Error("the tenant was not told limit_reached")
	})
}

// In the control the gate runs on until the cut has healed.
func TestAGateOfARetiredRegionHandsOverFromItsDisk(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, stopsInTheCut bool) {
		if stopsInTheCut && knownbug.Shows(t, "MO4", "allowed 600 more calls, and not 895") {
			return
		}
		w := newWorld(t, 1, day, 3, 1)
		w.put(0, terms{limit: 900})
		w.run(time.Second)
		g := w.named("west/gate-0")
		g.allows(5)
		w.cut["west"] = true
		if w.run(4 * time.Second); stopsInTheCut {
			g.stop()
		}
		w.run(6 * time.Second)
		w.setRegion("west", 1, quotasim.Retired)
		w.named("west/keeper").kill() // a retirement removes it from the cluster
		if clear(w.cut); stopsInTheCut {
			g = w.startGate(g.name)
		}
		w.run(time.Second)
		g.stop()
		w.run(25 * time.Second)
		w.gates[0].spends(895)
	})
}

func TestAWindowIsCalledSpentThoughOnlyOneGateOfARetiredRegionReturns(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, oneStaysAway bool) {
		if oneStaysAway && knownbug.Shows(t, "MO10", "has put tenant 0 off for 15 s") {
			return
		}
		w := newWorld(t, 1, day, 5, 2)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.cut["west"] = true
		w.run(10 * time.Second)
		w.setRegion("west", 1, quotasim.Retired)
		w.named("west/keeper").kill() // a retirement removes it from the cluster
		if w.gates[0].spends(80); oneStaysAway {
			w.named("west/gate-1").stop()
		}
		w.run(time.Second)
		clear(w.cut)
		w.run(time.Second)
		for _, g := range w.gates {
			if g.region == "west" {
				g.stop()
			}
		}
		w.run(30 * time.Second)
		w.gates[0].spendAll(0)
	})
}

// The twelve indexes of regions are in use, and two of those regions are retired. In the control, no thirteenth opens.
func TestAGateGetsUnitsAgainWhenItsRetiredRegionsNameIsReused(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, thirteenthOpens bool) {
		if thirteenthOpens && knownbug.Shows(t, "TO5", "the healed gate allows no call") {
			return
		}
		w := newWorld(t, 1, day, 1, 1)
		for region := range account.MaxRegions - 1 {
			w.startGate(fmt.Sprintf("region-%d/gate-0", region))
			w.run(time.Second)
		}
		w.named("region-9/gate-0").stop()
		w.cut["region-3"] = true
		w.run(10 * time.Second)
		w.setRegion("region-9", 1, quotasim.Retired)
		w.setRegion("region-3", 1, quotasim.Retired)
		if w.run(time.Second); thirteenthOpens {
			w.startGate("thirteenth/gate-0")
		}
		w.run(5 * time.Second)
		w.setRegion("region-3", 1, quotasim.Active)
		clear(w.cut)
		w.run(15 * time.Second)
		w.put(0, terms{limit: 1200})
		w.run(5 * time.Second)
		if w.named("region-3/gate-0").allows(5) == 0 {
			t.Error("the healed gate allows no call")
		}
	})
}
