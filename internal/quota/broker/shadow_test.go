package broker_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/quotasim"
)

// A shadow needs no units, so a silent region's share does not bound what it has counted.
func TestALongShadowThatIsEnforcedWhileARegionIsSilentHolds(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000, shadow: true})
	w.run(time.Second)
	w.spendUnheard(700)
	w.cut["west"] = true
	w.run(time.Second)
	w.put(0, terms{limit: 1000})
	w.run(5 * time.Second)
	w.callInTheEast()
	if got := w.record(0, day.At(w.now())).allowed; got > 300 {
		t.Errorf("%d calls of 1,000 were allowed after the shadow had counted 700", got)
	}
}

// eachShadow plays a story for a tenant's own shadow of 1,000 and for a plan's, with two gates in each region.
func eachShadow(t *testing.T, story func(t *testing.T, w *world, enforce func())) {
	for name, enforce := range map[string]func(*world){
		"its own limit": func(w *world) { w.put(0, terms{limit: 1000}) },
		"its plan":      func(w *world) { w.putPlan(1, terms{limit: 1000}) },
		"its last plan": func(w *world) { w.putPlan(1, terms{limit: 1000}); w.put(0, terms{limit: 1000}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 2)
			w.putPlan(1, terms{limit: 1000, shadow: true})
			w.join(0, 1)
			w.run(time.Second)
			story(t, w, func() { w.run(time.Second); enforce(w); w.run(5 * time.Second) })
		})
	}
}

func TestAnEnforcedShadowEndsAtItsLimit(t *testing.T) {
	eachShadow(t, func(t *testing.T, w *world, enforce func()) {
		w.spendUnheard(700)
		enforce()
		w.spendInTheEast(t, 300)
	})
}

func TestAnEnforcedShadowWaitsForASilentRegion(t *testing.T) {
	eachShadow(t, func(t *testing.T, w *world, enforce func()) {
		w.spendUnheard(700)
		w.cut["west"] = true
		enforce()
		w.spendInTheEast(t, 0)
		clear(w.cut)
		w.spendInTheEast(t, 300)
	})
}

func TestAnEnforcedShadowWaitsForAPausedGate(t *testing.T) {
	for _, before := range []time.Duration{0, 15 * time.Second} { // the gate is closed after the enforcement, or before it
		eachShadow(t, func(t *testing.T, w *world, enforce func()) {
			g := w.named("west/gate-0")
			g.calls(0, 700)
			g.pausedUntil, g.harm = w.mono+before+27*time.Second, silenced
			w.run(before)
			enforce()
			w.spendInTheEast(t, 0)
			w.spendInTheEast(t, 300)
		})
	}
}

func TestADeadGatesCountIsForfeitedOnceAShadowIsEnforced(t *testing.T) {
	eachShadow(t, func(t *testing.T, w *world, enforce func()) {
		wantForfeited := func(want int) {
			t.Helper()
			if got, _ := w.Ledger.Long().Forfeited(0); got != want {
				t.Errorf("%d limits show as forfeited, and not %d", got, want)
			}
		}
		w.spendUnheard(700)
		w.named("west/gate-0").kill()
		w.run(time.Minute)
		wantForfeited(0)
		enforce()
		w.spendInTheEast(t, 0)
		wantForfeited(1)
		w.reopen(0)
		wantForfeited(0)
		w.spendInTheEast(t, 1000)
		if granted := w.record(0, day.At(w.now())).granted; granted != 1000 {
			t.Errorf("the window shows a grant of %d", granted)
		}
	})
}

func TestAGateThatIsAccountedForCostsAnEnforcedShadowNothing(t *testing.T) {
	eachShadow(t, func(t *testing.T, w *world, enforce func()) {
		w.spendUnheard(700)
		w.named("west/gate-0").stop()
		w.run(10 * time.Second)
		enforce()
		w.named("west/gate-1").kill()
		w.spendInTheEast(t, 300)
	})
	eachShadow(t, func(t *testing.T, w *world, enforce func()) {
		w.named("west/gate-0").kill()
		w.run(time.Minute)
		w.leap(day.At(w.now()).End.Add(time.Minute))
		w.run(5 * time.Second)
		enforce()
		w.spendInTheEast(t, 1000)
	})
}

// startUnaware starts a gate that hears nothing after its first lease, so it never learns that the log has listed it.
func (w *world) startUnaware(name string) *process {
	g := w.startGate(name)
	w.runUntil(time.Second, g.leased)
	g.deafUntil = w.mono + time.Hour
	return g
}

func TestAGateThatStopsJustAsItIsListedCostsAnEnforcedShadowNothing(t *testing.T) {
	for _, calls := range []int{0, 700} {
		eachShadow(t, func(t *testing.T, w *world, enforce func()) {
			g := w.startUnaware("west/gate-2")
			g.calls(0, calls)
			w.runUntil(time.Second, g.isListed)
			w.disks[g.name] = g.Leave()
			g.end()
			w.run(10 * time.Second)
			enforce()
			w.unheard = "west" // so that the first report of its calls is lost
			next := w.startGate(g.name)
			w.runUntil(time.Second, next.leased)
			w.unheard = ""
			a, window := w.Ledger.Long().Account(1), day.At(w.now())
			if w.runUntil(5*time.Second, func() bool { return !a.Uncounted(window) }) && a.Spent(window) != int64(calls) {
				t.Errorf("the window was lent when the log had %d of the gate's %d calls", a.Spent(window), calls)
			}
			w.spendInTheEast(t, int64(1000-calls))
		})
	}
}

// The west has counted more than its share, and the log has yet to pay that debt.
func TestARegionThatLosesPowerAfterAnEnforcementKeepsAllThatItHadCounted(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000, shadow: true})
	w.run(time.Second)
	w.cut["north"] = true
	w.named("west/gate-0").calls(0, 900)
	w.put(0, terms{limit: 1000})
	w.run(2 * time.Second)
	w.killRegion("west")
	clear(w.cut)
	w.run(5 * time.Second)
	w.named("west/gate-0").spends(100)
}

// The east's keeper is cut off just before the enforcement, and its gate hears of that from another.
func TestABrokerThatHasNotHeardOfAnEnforcementLendsNothing(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000, shadow: true})
	w.run(time.Second)
	w.named("east/keeper").cutUntil = w.mono + time.Hour
	w.named("west/gate-0").calls(0, 1000)
	w.cut["west"] = true
	w.put(0, terms{limit: 1000})
	w.run(2 * time.Second)
	w.stalledUntil = w.mono + time.Hour // so the keeper stays the broker
	w.run(3 * time.Second)
	w.spendInTheEast(t, 0)
}

// eachSilence plays a story three times. Its silence keeps the log's time from the east's broker, while gates keep their leases.
func eachSilence(t *testing.T, story func(t *testing.T, w *world, silence func())) {
	t.Run("no leader", func(t *testing.T) {
		w := newWorld(t, 1, day, 5, 1)
		story(t, w, func() { w.stalledUntil = w.mono + time.Hour; w.run(5 * time.Second) })
	})
	t.Run("a keeper that hears late", func(t *testing.T) {
		w := newWorld(t, 1, day, 5, 1)
		story(t, w, func() {
			w.stalledUntil, w.named("east/keeper").deafUntil = w.mono+time.Hour, w.mono+4500*time.Millisecond
			w.run(5 * time.Second)
		})
	})
	t.Run("a keeper that is cut off", func(t *testing.T) {
		w := newWorld(t, 1, day, 5, 1)
		story(t, w, func() {
			w.run(1500 * time.Millisecond)
			w.named("east/keeper").cutUntil = w.mono + time.Hour
			w.run(3500 * time.Millisecond)
		})
	})
}

func TestAnEnforcementHoldsWhenTheLogFallsSilent(t *testing.T) {
	eachSilence(t, func(t *testing.T, w *world, silence func()) {
		w.put(0, terms{limit: 1000, shadow: true})
		w.run(time.Second)
		w.named("west/gate-0").calls(0, 1000)
		w.cut["west"] = true
		w.put(0, terms{limit: 1000})
		silence()
		w.spendInTheEast(t, 0)
	})
}

func TestALoweringHoldsWhenTheLogFallsSilent(t *testing.T) {
	eachSilence(t, func(t *testing.T, w *world, silence func()) {
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.named("west/gate-0").calls(0, 200)
		w.run(5 * nearDelay)
		w.cut["west"] = true
		w.put(0, terms{limit: 200})
		silence()
		w.spendInTheEast(t, 200)
	})
}

// The keeper remembers an enforcement of which a snapshot has no row any more, so the region's first gate never hears of it.
func TestARegionSettlesThoughItsGatesNeverHeardOfAnOldEnforcement(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.startKeeper("north/keeper")
	w.put(0, terms{limit: 1000})
	w.put(1, terms{limit: 1000, shadow: true})
	w.put(1, terms{limit: 1000})
	w.run(time.Second)
	w.restart(1)
	w.run(15 * time.Second)
	w.compacted = len(w.entries) - 20
	w.startGate("north/gate-0")
	w.run(2 * time.Second)
	w.put(0, terms{limit: 500})
	w.run(2 * time.Second)
	if east, north := w.Ledger.Long().Region(0).Settled, w.Ledger.Long().Region(2).Settled; north != east {
		t.Errorf("the north has settled entry %d, and the east %d", north, east)
	}
}

// A large limit's calls can wait a minute for the log, and a region's later edits are all settled behind them.
func TestAnEnforcementInAClosedWindowIsSettledAtOnce(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 20000, shadow: true})
	w.backUp()()
	w.run(3 * time.Second)
	w.named("east/gate-0").calls(0, 5)
	w.put(0, terms{limit: 20000})
	w.run(2 * time.Second)
	if w.Ledger.Long().Region(0).Settled == 0 {
		t.Errorf("the east has yet to settle\n%s", w.describe(0))
	}
}

func TestOneReopeningEndsARestoreAndADeadGatesCount(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000, shadow: true})
	w.backUp()()
	w.run(3 * time.Second)
	w.killRegion("west")
	w.put(0, terms{limit: 1000})
	w.run(3 * time.Second)
	w.reopen(0)
	w.spendInTheEast(t, 1000)
}

func TestAGateDropsItsUnitsAtAnEnforcement(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 20000})
	w.run(time.Second)
	east := w.named("east/gate-0")
	east.allows(1) // and it takes a seat
	w.put(0, terms{limit: 20000, shadow: true})
	w.run(100 * time.Millisecond)
	w.named("west/gate-0").calls(0, 20000)
	w.named("east/keeper").cutUntil = w.mono + time.Hour
	w.put(0, terms{limit: 20000})
	w.run(2 * time.Second)
	w.stalledUntil = w.mono + time.Hour
	w.run(3 * time.Second)
	w.spendInTheEast(t, 1)
}

func TestAGateThatDiesBeforeItIsListedDoesNotPassAnEnforcedShadow(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000, shadow: true})
	w.stalledUntil = w.mono + 3*time.Second
	g := w.startGate("west/gate-1")
	w.run(time.Second)
	g.calls(0, 700)
	g.kill()
	w.startGate(g.name)
	w.run(10 * time.Second)
	w.put(0, terms{limit: 1000})
	w.run(5 * time.Second)
	w.callInTheEast()
	if r := w.record(0, day.At(w.now())); r.charged > 1000 {
		t.Errorf("%d calls of 1,000 were allowed after the shadow had counted %d", r.allowed, r.charged-r.allowed)
	}
}

// TestNoHistoryPassesAnEnforcedShadow enforces a shadow amid faults. From 5 s later, no call may take the window's count above the limit.
// Unless a gate has died, the rest must be spendable afterwards.
func TestNoHistoryPassesAnEnforcedShadow(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 1+int(seed/3%3)), tell: tell, down: map[string]bool{}}
		a.piecemeal = seed/9%2 == 1
		limit := one[int64](a, 600, 1000, 3000)
		a.putPlan(1, terms{limit: limit, shadow: true})
		a.putPlan(2, terms{limit: limit})
		a.join(0, 1)
		a.run(time.Second)
		r, holdsFrom := a.record(0, day.At(a.now())), time.Duration(math.MaxInt64)
		moves := []func(){a.wait, a.startOne}
		for _, kind := range [][]func(){
			{a.cutRegion}, {a.cutOne}, {a.reload}, {a.unlink}, {a.pauseGate}, {a.stopGate}, {a.stopKeeper}, {a.killKeeper, a.pauseKeeper}, {a.killGate}, {a.killRegion},
		} {
			if a.IntN(4) == 0 {
				moves = append(moves, kind...)
			}
		}
		judged := func(move func()) {
			holds, before := a.mono >= holdsFrom, r.allowed
			if move(); holds && r.allowed > before && r.charged > limit {
				a.Fatalf("overspent: calls took an enforced shadow of %d to %d\n%s", limit, r.charged, a.describe(0))
			}
		}
		play := func(turns int) {
			for range turns {
				judged(func() {
					one(a, moves...)()
					g, n := a.gate(), one(a, 1, 12, 40, largestBurst)
					a.say("%d calls at %s", n, g.name)
					g.calls(0, n)
					a.run(a.upTo(one(a, 5*time.Millisecond, 2*time.Second)))
				})
			}
		}
		play(1 + a.IntN(12))
		a.say("enforced")
		one(a, func() { a.put(0, terms{limit: limit}) }, func() { a.putPlan(1, terms{limit: limit}) }, func() { a.join(0, 2) })()
		holdsFrom = a.mono + 5*time.Second
		play(12)
		judged(a.calm)
		judged(func() {
			for range 60 {
				a.gate().calls(0, 100)
				a.run(time.Second)
			}
		})
		died := slices.ContainsFunc(slices.Collect(maps.Values(a.processes)), func(p *process) bool { return p.harm == vanished })
		if !died && r.charged < limit {
			a.Fatalf("stranded: an enforced shadow of %d ended at %d\n%s", limit, r.charged, a.describe(0))
		}
	})
}

// isListed reports whether the log knows of a gate.
func (p *process) isListed() bool {
	_, listed := p.w.Ledger.Long().Deal.Find(p.Table.Incarnation())
	return listed
}

// writeOffCounts is the operator who reopens a window that lends nothing for want of a shadow's counts. Once all faults
// are over, the only excuse for that is a gate that died in this window, while the limit was a shadow or soon after.
func (w *world) writeOffCounts(tenant int) {
	record, window := w.Ledger.Long(), w.period.At(w.now())
	if !record.Unaccounted(record.Account(w.policy().limits[tenant].account), window) {
		return
	}
	const near = 2 * time.Minute // in which faults can keep the log from hearing of a death, or a gate of an edit
	for i, p := range w.policies[1:] {
		if shadow := w.policies[i]; shadow.limits[tenant].shadow {
			for _, g := range w.processes {
				if g.IsGate() && g.harm == vanished && g.endedAt >= max(window.Start, shadow.since).Add(-near) && g.endedAt <= p.since.Add(near) {
					w.reopen(tenant)
					return
				}
			}
		}
	}
	w.Fatalf("stranded: tenant %d is lent nothing, though no gate died with a count of its shadow\n%s", tenant, w.describe(tenant))
}
