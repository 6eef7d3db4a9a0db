package broker_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// In these histories the west is retired for good, amid calls, edits and changes of home. Once all is quiet, the tenant
// is told limit_reached, which the judge accepts only if all of the limit is spent or forfeited. RateLimit must agree with that.
func TestNoHistoryLeavesUnitsWithARetiredRegion(t *testing.T) {
	playHistories(t, max(*histories/5, 1), func(t quotasim.Tester, seed uint64, _ func(string)) {
		w, random := newWorld(t, seed, day, 5, 2), rand.New(rand.NewPCG(seed, 0))
		inTheWest := func(befall ...func(*process)) {
			for _, p := range slices.Concat(w.gates, w.keepers) {
				if p.region == "west" && p.running() && !p.stopping {
					befall[random.IntN(len(befall))](p)
				}
			}
		}
		goOn := func() {
			for range random.IntN(5) {
				switch g := w.gates[random.IntN(len(w.gates))]; random.IntN(4) {
				case 0:
					w.put(0, terms{limit: 100 + random.Int64N(900)})
				case 1:
					w.declare(0, []string{"", "west", "east"}[random.IntN(3)])
				default:
					if g.running() && !g.stopping {
						g.allows(random.IntN(40))
					}
				}
				w.run(time.Duration(random.IntN(4000)) * time.Millisecond)
			}
		}
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		goOn()
		w.cut["west"] = true
		goOn()
		inTheWest((*process).vanish, (*process).stop, func(*process) {})
		w.run(10 * time.Second)
		w.setRegion("west", 1, quotasim.Retired)
		goOn()
		if random.IntN(2) == 0 {
			w.gates[0].spendAll(0)
		}
		clear(w.cut)
		goOn()
		inTheWest((*process).vanish, (*process).stop)
		goOn()
		w.run(3 * time.Minute)
		bill := w.gates[0].ask(0)
		if left := w.gates[0].spendAll(0); bill.Outcome == grant.Paid && bill.Lines[0].Remaining != int64(left) {
			w.Fatalf("RateLimit said that %d remain, and %d did\n%s", bill.Lines[0].Remaining, left, w.describe(0))
		}
	})
}

// A cut-off region's index is the only one that is free, so a thirteenth takes it. The gate must be able to tell that it has to start afresh.
func TestAHealedGateSeesThatItsRegionHasLostItsIndex(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	for region := range account.MaxRegions - 1 {
		w.startGate(fmt.Sprintf("region-%d/gate-0", region))
		w.run(time.Second)
	}
	w.cut["region-3"] = true
	w.run(10 * time.Second)
	w.setRegion("region-3", 1, quotasim.Retired)
	wantDisplaced := func(want string) {
		t.Helper()
		w.run(5 * time.Second)
		for _, g := range w.gates {
			if got := w.Ledger.Deal().IsDisplaced(g.Self().Incarnation); got != (g.region == want) {
				t.Fatalf("%s is displaced: %v", g.Self().Name, got)
			}
		}
	}
	wantDisplaced("")
	thirteenth := w.startGate("thirteenth/gate-0")
	wantDisplaced("region-3")
	thirteenth.stop()
	wantDisplaced("region-3")
}
