package broker_test

import (
	"testing"
	"time"
)

// Brokers lend as usual while regions have time to settle an edit. These stories have a fault begin in that time.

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
