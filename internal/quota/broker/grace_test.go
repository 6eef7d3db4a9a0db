package broker_test

import (
	"testing"
	"time"
)

// In these stories a fault begins just after an edit, before every region has settled it.

// eachEditOfASpentWindow plays a story for an enforcement and for a lowering. The west has spent all of the new limit, and is cut off.
// No call may be allowed in the east from 5 s after the edit.
func eachEditOfASpentWindow(t *testing.T, story func(w *world, edit func())) {
	const limit = 20000
	for name, before := range map[string]terms{"an enforcement": {limit: limit, shadow: true}, "a lowering": {limit: 100 * limit}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 3, 2)
			w.put(0, before)
			w.run(time.Second)
			w.unheard = "west"
			w.named("west/gate-0").calls(0, limit)
			w.run(5 * nearDelay)
			w.cut["west"] = true
			var holdsFrom time.Duration
			story(w, func() { w.put(0, terms{limit: limit}); holdsFrom = w.mono + 5*time.Second })
			w.run(holdsFrom - w.mono)
			r := w.record(0, day.At(w.now()))
			if r.charged < limit {
				t.Fatalf("the story spent only %d", r.charged)
			}
			w.spendInTheEast(t, r.allowed)
		})
	}
}

func TestAGateThatLosesItsBrokerJustAfterAnEditKeepsNoUnits(t *testing.T) {
	eachEditOfASpentWindow(t, func(w *world, edit func()) {
		edit()
		w.run(50 * time.Millisecond)
		g := w.named("east/gate-0")
		g.allows(1) // and it takes a seat
		g.unlinkedUntil, g.harm = w.mono+time.Hour, silenced
	})
}

func TestABrokerThatHearsLateOfAnEditGivesRegionsNoMoreTime(t *testing.T) {
	eachEditOfASpentWindow(t, func(w *world, edit func()) {
		w.named("east/keeper").deafUntil = w.mono + 4500*time.Millisecond
		edit()
		w.stalledUntil = w.mono + time.Hour
	})
}

// eachLateDebt plays a story in which a limit has just become 1,000. The west had spent 600 before the edit, and has said so late.
// The north has settled meanwhile, and is cut off. It was sent 300 calls, either before the edit or once it was cut off.
func eachLateDebt(t *testing.T, story func(w *world, r *windowRecord)) {
	for _, before := range []terms{{limit: 1000, shadow: true}, {limit: 100_000}} {
		for _, early := range []int{0, 300} {
			w := newWorld(t, 1, day, 3, 1)
			w.put(0, before)
			w.run(time.Second)
			w.named("west/gate-0").calls(0, 600)
			w.named("north/gate-0").calls(0, early)
			w.run(5 * nearDelay)
			w.cut["west"] = true
			w.put(0, terms{limit: 1000})
			w.run(500 * time.Millisecond)
			w.cut["north"] = true
			w.named("north/gate-0").calls(0, 300-early)
			w.run(10 * time.Second)
			delete(w.cut, "west")
			w.callInTheEast()
			story(w, w.record(0, day.At(w.now())))
		}
	}
}

func TestADebtCountsAgainstAllOfASilentRegionsShare(t *testing.T) {
	eachLateDebt(t, func(w *world, r *windowRecord) {
		northsShare := w.Ledger.Long().Divide(w.Ledger.Long().Account(1), day.At(w.now())).Shares[2]
		if got := r.chargedAt[w.named("east/gate-0")]; got != max(1000-600-northsShare, 0) {
			t.Fatalf("the east allowed %d\n%s", got, w.describe(0))
		}
		clear(w.cut)
		w.run(5 * time.Second)
		if w.callInTheEast(); r.charged != 1000 {
			t.Errorf("the window ended at %d of 1,000\n%s", r.charged, w.describe(0))
		}
	})
}

// The keeper's first entry ends the region's silence, and its broker's report comes later.
func TestALoweringHoldsAsARegionThatHadSettledReturns(t *testing.T) {
	eachLateDebt(t, func(w *world, r *windowRecord) {
		clear(w.cut)
		for range 300 {
			w.named("east/gate-0").calls(0, 200)
			w.run(10 * time.Millisecond)
		}
		if r.charged > 1000 {
			t.Errorf("the window ended at %d of 1,000", r.charged)
		}
	})
}
