package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// withAbsentee returns a world in which a gate of the west was paused with units in hand, some of them spent, and has been written off.
func withAbsentee(t *testing.T, gates int) (*world, *process) {
	w := newWorld(t, 1, day, 2, gates)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	g := w.named("west/gate-0")
	g.allows(60)
	g.pausedUntil, g.harm = w.mono+time.Minute, silenced
	w.run(6 * time.Second)
	if w.Ledger.Long().Account(1).Lost(day.At(w.now())) == 0 {
		t.Fatal("nothing was written off")
	}
	return w, g
}

// spendUntilRefused calls a gate for some seconds, and returns the last outcome.
func (g *process) spendUntilRefused(tenant int) (last grant.Outcome) {
	for range 10 {
		for last = grant.Paid; last == grant.Paid; {
			last = g.ask(tenant).Outcome
		}
		g.w.run(time.Second)
	}
	return last
}

func TestAPauseCostsNoUnitOnceItIsOver(t *testing.T) {
	w, _ := withAbsentee(t, 2)
	east := w.named("east/gate-0")
	if got := east.spendUntilRefused(0); got != grant.Empty {
		t.Errorf("while a paused gate had units, the tenant got outcome %d, and was not told to retry", got)
	}
	w.reload()
	w.run(time.Minute)
	east.spendAll(0)
	if got := w.record(0, day.At(w.now())).allowed; got != 1000 {
		t.Errorf("the tenant got %d calls of 1000", got)
	}
}

func TestAGateThatStopsAfterItWasWrittenOffLeavesItsUnitsOnItsDisk(t *testing.T) {
	w, g := withAbsentee(t, 1)
	w.disks[g.name] = g.Leave()
	g.end()
	w.startGate(g.name)
	w.run(3 * time.Second)
	w.named("east/gate-0").spends(940)
}

func TestAnAbsenteeIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		gates int
		story func(*world, *process)
	}{
		"once its lifeline has ended":             {2, func(_ *world, g *process) { g.kill() }},
		"once a gate of its name starts":          {1, func(w *world, g *process) { g.vanish(); w.startGate(g.name) }},
		"once an operator has replaced its units": {1, func(w *world, g *process) { g.vanish(); w.reopen(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, g := withAbsentee(t, c.gates)
			c.story(w, g)
			w.run(3 * time.Second)
			east := w.named("east/gate-0")
			east.spendAll(0)
			w.run(time.Minute)
			east.spends(0)
		})
	}
}

func TestOnlyItsOwnGateGivesBackAnAbsenteesUnits(t *testing.T) {
	w, g := withAbsentee(t, 2)
	window := day.At(w.now())
	lost := w.Ledger.Long().Account(1).Lost(window)
	for _, marks := range [][]*nodev1.Mark{{{Account: 1, End: int64(window.End)}}, nil} {
		use := &nodev1.UnlistedUse{Epoch: w.epoch, Absentee: g.Spender().Number(), Marks: marks}
		w.named("west/gate-1").Submit(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{Unlisted: use}})
		w.run(time.Second)
	}
	if got := w.Ledger.Long().Account(1).Lost(window); got != lost {
		t.Errorf("another gate took the loss from %d to %d", lost, got)
	}
	w.run(time.Minute)
	w.named("east/gate-0").spends(940)
}

func TestAShadowLimitCountsTheCallsOfAGateThatWasPaused(t *testing.T) {
	w := shadowWorld(t)
	w.run(time.Second)
	g := w.named("west/gate-0")
	for tenant := range tenants {
		g.calls(tenant, 30)
	}
	g.pausedUntil, g.harm = w.mono+10*time.Second, silenced
	w.run(20 * time.Second)
	w.wantSpent(30)
}

// TestNoHistoryOfPausesAndCutsLosesAUnit has every fault but the end of a gate. No tenant may be told limit_reached before it has had its whole limit.
func TestNoHistoryOfPausesAndCutsLosesAUnit(t *testing.T) {
	playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 1+int(seed/3%3)), tell: tell, down: map[string]bool{}}
		a.lossless, a.piecemeal = true, seed/9%2 == 1
		for tenant := range tenants {
			a.put(tenant, a.terms())
		}
		a.run(time.Second)
		spendAndFallSilent := func() {
			g := a.gate()
			for tenant := range tenants {
				g.calls(tenant, one(a, 1, 40))
				a.run(a.upTo(4 * nearDelay))
				g.calls(tenant, one(a, 0, 1, 5))
			}
			a.pause(g)
		}
		moves := []func(){a.burst, a.flood, a.wait, a.wait, a.startOne, spendAndFallSilent}
		for _, kind := range [][]func(){
			{a.spoilNetwork}, {a.cutRegion}, {a.cutOne, a.unlink}, {a.stallLog}, {a.deafen, a.compact}, {a.reload},
			{a.stopKeeper, a.addKeeper}, {a.killKeeper, a.pauseKeeper}, {a.edit},
		} {
			if a.IntN(3) == 0 {
				moves = append(moves, kind...)
			}
		}
		for range movesInHistory / 2 {
			one(a, moves...)()
			a.run(a.upTo(300 * time.Millisecond))
		}
		a.calm()
		a.spendEverything()
	})
}

// The lowering excuses the paused gate's loss, so the region lends its whole new share. That dies with a second gate and the broker.
func TestUnitsThatALoweringExcusedAreNotGivenBackOutOfALaterLoss(t *testing.T) {
	w := newWorld(t, 1, day, 5, 2)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	paused := w.named("west/gate-1")
	paused.calls(0, 4)
	paused.pausedUntil, paused.harm = w.mono+30*time.Second, silenced
	w.run(6 * time.Second)
	w.put(0, terms{limit: 500})
	w.stalledUntil = w.mono + 7*time.Second
	w.run(5500 * time.Millisecond)
	w.named("west/gate-0").allows(200)
	w.killWest()
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(40 * time.Second)
	w.named("east/gate-0").spendAll(0)
}

// TestNoHistoryOfAbsenteesAndLossesOverspends has gates of one region written off with units in hand, and return at any time
// among lowerings, raises and losses of the region's other gates with their broker.
func TestNoHistoryOfAbsenteesAndLossesOverspends(t *testing.T) {
	playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{2, 5, 5}[seed%3], 1), tell: tell, down: map[string]bool{}}
		a.judgesGrants = true
		a.put(0, terms{limit: 1000})
		for i := range 3 {
			a.startGate(fmt.Sprint("west/gate-", i+1))
		}
		a.run(2 * time.Second)
		if a.IntN(2) == 0 {
			a.makeWestUsual()
		}
		spend := func() *process {
			g := one(a, slices.DeleteFunc(slices.Clone(a.gates), func(g *process) bool { return g.region != "west" })...)
			calls := one(a, 20, 60, 200)
			a.say("%d calls at %s", calls, g.name)
			if a.IntN(3) > 0 {
				g.allows(calls)
			} else {
				g.calls(0, calls)
			}
			return g
		}
		pause := func() {
			g := spend()
			g.pausedUntil, g.harm = max(g.pausedUntil, a.mono+4*time.Second+a.upTo(40*time.Second)), max(g.harm, silenced)
			a.say("pause %s for %v", g.name, g.pausedUntil-a.mono)
		}
		edit := func() {
			limit := one[int64](a, 200, 500, 500, 1000)
			a.say("limit %d", limit)
			a.put(0, terms{limit: limit})
			a.stalledUntil = a.mono + one(a, 0, 7*time.Second)
		}
		crash := func() {
			a.stalledUntil = max(a.stalledUntil, a.mono+time.Second)
			a.kill(spend())
			a.named("west/keeper").kill()
			a.startKeeper("west/keeper")
		}
		reopen := func() { a.say("reopened"); a.reopen(0) }
		for _, move := range []func(){pause, edit, one(a, crash, crash, pause), one(a, edit, a.startOne, reopen, a.reload), one(a, crash, a.startOne, edit), a.startOne} {
			move()
			a.run(one(a, 5200*time.Millisecond, 5200*time.Millisecond, a.upTo(12*time.Second)))
		}
		a.calm()
		a.spendEverything()
		a.put(0, terms{limit: 1000})
		a.run(time.Second)
		a.spendEverything()
	})
}

// The lowering excuses what was written off, and some of that had been spent.
func TestALoweringCountsWhatAGateSpentJustBeforeAPause(t *testing.T) {
	w, _ := withAbsentee(t, 2)
	w.run(time.Minute)
	w.put(0, terms{limit: 700})
	w.run(5 * time.Second)
	w.named("east/gate-0").spends(640)
}

func TestAnAbsenteeIsNotGivenUpByAGateThatHasYetToReadItsDisk(t *testing.T) {
	w, g := withAbsentee(t, 1)
	disk := g.Leave()
	g.end()
	next := w.startGate(g.name)
	next.Spender().ExpectInheritance()
	w.run(5 * time.Second)
	next.Spender().Inherit(disk)
	w.run(time.Second)
	w.named("east/gate-0").spends(940)
}

func TestAGateWhoseDiskHangsGivesBackItsOwnUnits(t *testing.T) {
	w, g := withAbsentee(t, 1)
	g.Spender().ExpectInheritance()
	w.run(time.Minute)
	w.named("east/gate-0").spends(940)
}

func TestRateLimitCountsWhatAPausedGateMayGiveBack(t *testing.T) {
	w, _ := withAbsentee(t, 2)
	if got := w.named("east/gate-0").ask(0).Lines[0].Remaining; got < 939 {
		t.Errorf("RateLimit says that %d calls remain, and the tenant can make 939", got)
	}
}

// The window is so far above its new limit that the dead gate's return could give the tenant nothing.
func TestATenantDoesNotWaitForAnAbsenteeThatHasNothingToGiveBack(t *testing.T) {
	w, g := withAbsentee(t, 1)
	g.vanish()
	w.put(0, terms{limit: 30})
	w.run(5 * time.Second)
	w.killRegion("east") // so that no gate can tell by itself that the window is spent
	w.named("east/gate-0").spendAll(0)
}

// The paused gate's loss is still on the books when the region loses power, having spent its new opening unheard.
// Its return must not leave the region's loss below that opening.
func TestAnAbsenteesUnitsAreNotSpreadWithALaterLoss(t *testing.T) {
	w := newWorld(t, 1, day, 5, 2)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.makeWestUsual()
	paused := w.named("west/gate-1")
	paused.calls(0, 40)
	w.run(nearDelay * 3 / 2)
	paused.pausedUntil, paused.harm = w.mono+40*time.Second, silenced
	w.run(6 * time.Second)
	w.put(0, terms{limit: 500})
	w.stalledUntil = w.mono + 7*time.Second
	w.run(5500 * time.Millisecond)
	w.named("west/gate-0").allows(200)
	w.killWest()
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(40 * time.Second)
	w.named("east/gate-0").spendAll(0)
	if got := w.record(0, day.At(w.now())).allowed; got > 500 {
		t.Errorf("the tenant got %d calls in all, of a limit of 500\n%s", got, w.describe(0))
	}
}

func TestASilenceOfAnyLengthOrOfManyGatesCostsNoUnit(t *testing.T) {
	for name, story := range map[string]func(*testing.T) *world{
		"over ten minutes": func(t *testing.T) *world {
			w, _ := withAbsentee(t, 2)
			w.leap(w.now().Add(long.AbsentFor))
			w.run(time.Second)
			w.reload()
			w.leap(w.now().Add(10 * time.Hour))
			return w
		},
		"a stop before it is heard": func(t *testing.T) *world {
			w, g := withAbsentee(t, 2)
			w.disks[g.name] = g.Leave()
			g.end()
			w.run(3 * time.Second)
			w.startGate(g.name)
			return w
		},
		"33 gates": func(t *testing.T) *world {
			w := newWorld(t, 1, day, 2, 33)
			w.put(0, terms{limit: 20000})
			w.run(time.Second)
			w.named("west/gate-0").allows(1)
			w.run(5 * time.Second) // every gate takes its seat
			for _, g := range w.gates[33:] {
				g.pausedUntil, g.harm = w.mono+10*time.Second, silenced
			}
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := story(t)
			w.run(time.Minute)
			if lost := w.Ledger.Long().Account(1).Lost(day.At(w.now())); lost > 0 {
				t.Errorf("%d units stay written off, though every gate is back", lost)
			}
		})
	}
}

// The record of doubt remembers what the region had lost by then, and the paused gate then gives that back.
// What the survivor loses afterwards must still count in full.
func TestAnAbsenteesReturnDoesNotHideWhatASurvivorLostUnderALoweredLimit(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1000})
	survivor, paused := w.startGate("west/gate-1"), w.startGate("west/gate-2")
	w.run(time.Second)
	w.makeWestUsual()
	paused.calls(0, 60)
	w.run(nearDelay * 3 / 2)
	paused.pausedUntil, paused.harm = w.mono+20*time.Second, silenced
	w.run(6 * time.Second)
	w.put(0, terms{limit: 500})
	w.stalledUntil = w.mono + 7*time.Second
	w.run(5500 * time.Millisecond)
	w.named("west/gate-0").allows(200)
	w.killWest()
	w.startKeeper("west/keeper")
	w.run(15 * time.Second)
	for range 3 { // the first are refused, and the other regions send units
		w.run(700 * time.Millisecond)
		survivor.calls(0, 20)
	}
	w.run(nearDelay * 5 / 2)
	survivor.kill()
	w.run(5 * time.Second)
	w.startGate(survivor.name)
	w.startGate("west/gate-0")
	w.run(10 * time.Second)
	w.named("east/gate-0").spendAll(0)
}

// TestNoHistoryOfReturnsAmidDoubtsOverspends has a region's gates paused with many units in hand, and woken at chosen moments:
// before or after a lowering that the log does not hear of from their broker, a loss that stays in doubt, and the loss of a survivor.
func TestNoHistoryOfReturnsAmidDoubtsOverspends(t *testing.T) {
	playHistories(t, max(*histories/10, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{3, 5, 5}[seed%3], 1), tell: tell, down: map[string]bool{}}
		a.judgesGrants = true
		a.putPlan(1, terms{limit: 1000})
		a.join(0, 1)
		for i := range 5 {
			a.startGate(fmt.Sprint("west/gate-", i+1))
		}
		a.run(2 * time.Second)
		a.makeWestUsual()
		low := one[int64](a, 200, 500, 500)
		// spend leaves a gate with units in hand, which it may have spent unreported.
		spend := func() *process {
			g := one(a, slices.DeleteFunc(slices.Clone(a.gates), func(g *process) bool { return g.region != "west" || !g.running() })...)
			calls := int(low) / one(a, 3, 8, 25)
			a.say("%d calls at %s, a few times", calls, g.name)
			for range one(a, 0, 0, 2, 3) {
				g.calls(0, calls)
				a.run(700 * time.Millisecond)
			}
			g.calls(0, calls)
			a.run(one(a, nearDelay*3/2, nearDelay*5/2, nearDelay*5/2))
			return g
		}
		pause := func() {
			g := spend()
			a.say("pause %s", g.name)
			g.pausedUntil, g.harm = a.mono+one(a, 15*time.Second, 25*time.Second, 40*time.Second, time.Minute), silenced
		}
		edit := func() {
			limit := terms{limit: one(a, low, low, low, 1000)}
			a.say("limit %d", limit.limit)
			one(a, func() { a.put(0, limit) }, func() { a.putPlan(1, limit) })()
			a.stalledUntil = a.mono + one(a, 0, 9*time.Second, 9*time.Second)
		}
		kill := func() { a.kill(spend()) }
		crash := func() {
			kill()
			a.named("west/keeper").kill()
			a.startKeeper("west/keeper")
		}
		reopen := func() { a.say("reopened"); a.reopen(0) }
		moves := []func(){pause, edit, crash, one(a, a.wait, a.reload, edit, reopen, a.startOne), one(a, kill, kill, crash, pause), one(a, kill, pause, edit, a.wait)}
		if i, j := a.IntN(len(moves)), a.IntN(len(moves)); seed%2 == 1 {
			moves[i], moves[j] = moves[j], moves[i]
		}
		for _, move := range moves {
			move()
			a.run(one(a, 5200*time.Millisecond, 5200*time.Millisecond, a.upTo(12*time.Second)))
		}
		a.calm()
		a.spendEverything()
		a.put(0, terms{limit: 1000})
		a.run(time.Second)
		a.spendEverything()
	})
}

func TestASpentTenantIsToldSoWithin20SecondsOfTheKillOfARegionsOnlyGate(t *testing.T) {
	w, g := withAbsentee(t, 1)
	g.kill()
	east := w.named("east/gate-0")
	east.spendUntilRefused(0)
	w.run(20 * time.Second)
	switch got := east.ask(0).Outcome; got {
	case grant.Reached:
	case grant.Empty:
		t.Error("20 s after its last unit, the tenant is still told to retry")
	default:
		t.Errorf("the tenant got outcome %d", got)
	}
}

// Nobody can tell this gate from one that is cut off, so limit_reached might have to be taken back.
func TestAGateWhoseMachineHasGoneIsAwaitedUntilItsWindowEnds(t *testing.T) {
	w, g := withAbsentee(t, 2)
	g.vanish()
	east, window := w.named("east/gate-0"), day.At(w.now())
	w.leap(window.End.Add(-time.Minute))
	if got := east.spendUntilRefused(0); got != grant.Empty {
		t.Errorf("the tenant got outcome %d, and was not told to retry", got)
	}
	w.leap(window.End.Add(time.Minute))
	w.run(2 * time.Second)
	if left := w.Ledger.Long().Region(1).Absentees; len(left) > 0 {
		t.Errorf("the log still waits for %v", left)
	}
	east.spends(1000)
}
