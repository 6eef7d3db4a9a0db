package broker_test

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// TestNoHistoryOfReopeningsPassesWhatWasGranted spends one tenant's units in regions that then die, between reopenings and edits.
// Half of the histories begin in format 8. Each ends at its highest limit, so that any unit that was given back unseen is spent.
func TestNoHistoryOfReopeningsPassesWhatWasGranted(t *testing.T) {
	playHistories(t, max(*histories/3, 1), playReopenings)
}

func playReopenings(t quotasim.Tester, seed uint64, tell func(string)) {
	a := &adversary{world: newWorld(t, seed, day, 2+int(seed%2), 1+int(seed/2%3)), tell: tell, down: map[string]bool{}}
	raiseAt := 0
	if a.piecemeal = seed/6%2 == 1; seed/12%2 == 1 {
		raiseAt = a.IntN(movesInHistory / 2)
		a.goBackToFormat8()
	}
	highest := one[int64](a, 100, 1000, 2500)
	a.put(0, terms{limit: highest})
	a.run(time.Second)
	spend := func() {
		g := a.gate()
		a.say("calls at %s", g.name)
		g.calls(0, int(highest)/one(a, 2, 5, 20))
		a.run(20 * time.Millisecond)
	}
	edit := func() {
		limit := highest / one[int64](a, 1, 1, 2, 10)
		a.say("limit %d", limit)
		a.put(0, terms{limit: limit})
	}
	reopen := func() {
		a.say("reopened")
		a.reopen(0)
	}
	restart := func() {
		if a.IntN(3) == 0 {
			a.say("reopened from zero")
			a.restart(0)
		}
	}
	moves := []func(){spend, spend, edit, reopen, a.wait, a.wait, a.startOne, a.startOne, a.killKeeper, a.killGate}
	for _, kind := range [][]func(){{restart, a.deafen}, {a.killRegion}, {a.pauseKeeper, a.pauseGate}, {a.cutOne, a.cutRegion}, {a.stopGate, a.reload}} {
		if a.IntN(2) == 0 {
			moves = append(moves, kind...)
		}
	}
	for move := range movesInHistory {
		a.inFormat8 = move < raiseAt
		one(a, moves...)()
		a.run(a.upTo(one(a, 5*time.Millisecond, 300*time.Millisecond)))
	}
	a.calm()
	a.put(0, terms{limit: highest})
	a.run(time.Second)
	a.spendEverything()
}

func TestAReopeningUnderALoweredLimitKeepsTheDoubtAboutTheHigherOne(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.named("west/gate-0").calls(0, 400)
	w.run(20 * time.Millisecond)
	w.named("west/gate-0").kill()
	w.named("west/keeper").kill()
	w.run(8 * time.Second) // the other gate becomes the broker, and doubts the dead one
	w.cut["west"] = true
	w.put(0, terms{limit: 100})
	w.run(8 * time.Second)
	w.reopen(0)
	clear(w.cut)
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(10 * time.Second)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.named("east/gate-0").spendAll(0)
}

func TestEveryReopeningOfASilentRegionIsShown(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	for range 5 {
		west := w.named("west/gate-0")
		for range 3 { // the region is sent units
			west.calls(0, 1)
			w.run(time.Second)
		}
		west.calls(0, 40)
		w.run(20 * time.Millisecond)
		west.kill()
		w.named("west/keeper").kill()
		w.run(5 * time.Second)
		w.reopen(0)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(10 * time.Second)
		for range 12 {
			w.named("west/gate-0").allows(1)
		}
	}
	w.named("east/gate-0").spendAll(0)
}

// A gate that has heard of the reopening reports nothing spent. A broker that has not must not lend those units again.
func TestABrokerThatIsBehindDoesNotLendAgainWhatCountsFromZero(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	ahead, behind := w.gates[0], w.gates[1]
	ahead.calls(0, 90)
	w.run(20 * time.Millisecond)
	behind.deafUntil, w.keepers[0].deafUntil = w.mono+time.Second, w.mono+time.Second
	w.restart(0)
	w.run(400 * time.Millisecond)
	behind.allows(100)
	w.run(5 * time.Second)
	ahead.spends(100)
}

func TestAReopeningFromZeroStillShowsTheGrantsThatALoweringShrank(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	for _, limit := range []int64{1000, 100} {
		w.run(2 * time.Second)
		w.gates[0].spends(1000)
		w.put(0, terms{limit: limit})
		w.restart(0)
	}
	w.put(0, terms{limit: 1000})
	w.run(2 * time.Second)
	w.gates[0].wantHeader(3000, 999)
	w.gates[0].spends(999)
}

func TestADoubtIsGrantedOnceThoughItsRegionThenFallsSilent(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.named("east/gate-0").allows(5)
	w.named("west/gate-0").kill()
	w.named("west/keeper").kill()
	w.run(8 * time.Second)
	w.reopen(0)
	w.named("west/gate-1").kill()
	w.run(8 * time.Second)
	w.reopen(0)
	w.run(time.Second)
	allowed := 0
	for range 200 {
		allowed += w.named("east/gate-0").allows(1)
		w.run(100 * time.Millisecond)
	}
	if allowed != 95 {
		t.Errorf("the tenant got %d more calls, with 5 of 100 known to be spent\n%s", allowed, w.describe(0))
	}
}

func TestAForgedReopeningStopsAWindowOnlyUntilItsSpenderIsClosed(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	honest, thief := w.gates[0], w.gates[1]
	thief.Send(w.keepers[0].Process, &nodev1.MarkRequest{
		Epoch: w.epoch, Tenure: w.Ledger.Long().Region(0).Tenure, Spender: thief.Spender().Number(), Sequence: 1 << 40,
		Marks: []*nodev1.Mark{{Account: 1, End: int64(day.At(w.now()).End), Created: 1 << 60}},
	})
	thief.kill()
	w.run(10 * time.Second)
	honest.spends(100)
}

// The first grant is made under a limit above that of the loss, and the second under one below it.
func TestOneReopeningMakesUpForALossAfterARaiseAndALowering(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.killRegion("west")
	for _, limit := range []int64{20000, 100} {
		w.put(0, terms{limit: limit})
		w.reopen(0)
	}
	w.run(6 * time.Second)
	w.named("east/gate-0").spends(100)
}

// The grant stands in for units that are still in doubt. When they turn up it ends, and the window is spent.
func TestAReopenedRegionThatFallsSilentWithUnitsInDoubtIsNotCalledSpent(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	stopped, east := w.named("west/gate-0"), w.named("east/gate-0")
	w.named("west/keeper").kill()
	w.disks[stopped.name] = stopped.Leave()
	stopped.kill()
	w.run(8 * time.Second)
	w.reopen(0)
	w.cut["west"] = true
	w.run(8 * time.Second)
	w.reopen(0)
	allowed := 0
	for range 300 {
		allowed += east.allows(1)
		w.run(100 * time.Millisecond)
	}
	if outcome := east.ask(0).Outcome; allowed != 100 || outcome != grant.Empty {
		t.Fatalf("the tenant got %d calls of 100, and then outcome %d\n%s", allowed, outcome, w.describe(0))
	}
	clear(w.cut)
	w.startGate(stopped.name)
	w.run(8 * time.Second)
	east.spends(0)
}
