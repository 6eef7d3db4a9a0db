package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// TestNoHistoryLosesMoreThanItsOneCrashHeld kills one gate with its broker. Then come calls, raises and changes of broker, in
// any order, before the gate returns. The tenant must get all of its limit but what the region had left at the crash.
func TestNoHistoryLosesMoreThanItsOneCrashHeld(t *testing.T) {
	playHistories(t, max(*histories/3, 1), playOneCrash)
}

func playOneCrash(t quotasim.Tester, seed uint64, tell func(string)) {
	a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 2+int(seed/3%2)), tell: tell, down: map[string]bool{}}
	limit := one[int64](a, 100, 1000, 1900)
	a.put(0, terms{limit: limit})
	a.run(time.Second)
	for range a.IntN(3) {
		a.gate().allows(a.IntN(15))
	}
	a.run(20 * time.Second)

	long, window := a.Ledger.Long(), day.At(a.now())
	held := long.Divide(long.Account(1), window).Shares[0] - long.Account(1).Share(window, 0).Spent
	a.kill(a.named("east/keeper"))
	a.named("east/gate-0").kill()
	a.run(4*time.Second + a.upTo(4*time.Second))
	for range 12 {
		switch keeper := a.named("east/keeper"); a.IntN(5) {
		case 0, 1:
			a.say("calls")
			one(a, a.named("east/gate-1"), a.gate()).calls(0, 1+a.IntN(int(limit/10)))
		case 2:
			limit = min(limit+a.Int64N(limit), 1999) // which has no seats
			a.say("raised to %d", limit)
			a.put(0, terms{limit: limit})
		default:
			if keeper != nil {
				one(a, a.kill, a.stop, a.pause)(keeper)
			}
			a.run(a.upTo(3 * time.Second))
			a.startOne()
		}
		a.run(a.upTo(4 * time.Second))
	}
	a.startGate("east/gate-0")
	a.calm()
	a.gate().spendAll(0)
	if got := a.record(0, window).allowed; got < limit-held {
		a.Fatalf("stranded: the tenant got %d of %d, where the region held %d when it crashed\n%s", got, limit, held, a.describe(0))
	}
}

// A region's keeper and one of its two gates die together, once. That may cost what the region held then, and no more.
// The tenant sends a burst to the other gate, so the region is given more units. The keeper then returns before the gate does.
func TestOneCrashCostsOnlyWhatTheRegionHeld(t *testing.T) {
	const limit = 1000
	for _, c := range []struct {
		name        string
		keeperFirst bool
	}{{"control: the gate returns first", false}, {"the keeper returns first", true}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 2)
			w.put(0, terms{limit: limit})
			w.run(2 * time.Second)
			w.named("east/keeper").kill()
			w.named("east/gate-0").kill()
			w.run(8 * time.Second)
			survivor := w.named("east/gate-1")
			survivor.calls(0, 20)
			w.run(10 * time.Second)

			starts := []func(){func() { w.startGate("east/gate-0") }, func() { w.startKeeper("east/keeper") }}
			if c.keeperFirst {
				starts[0], starts[1] = starts[1], starts[0]
			}
			for _, start := range starts {
				start()
				w.run(10 * time.Second)
			}
			if got := survivor.spendAll(0); got < limit*4/5 {
				t.Errorf("the region held a fifth of %d, and the tenant got only %d\n%s", limit, got, w.describe(0))
			}
		})
	}
}

// A gate dies with its keeper, and does not come back at once. The operator reopens the limit, as the runbook says.
// The keeper's return must not take the units away again.
func TestAReopeningOutlastsAChangeOfBroker(t *testing.T) {
	const limit = 100
	for _, c := range []struct {
		name        string
		reopenFirst bool
	}{{"control: reopened after the keeper returns", false}, {"reopened before it returns", true}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 2)
			w.put(0, terms{limit: limit})
			w.run(2 * time.Second)
			w.named("east/keeper").kill()
			w.named("east/gate-0").kill()
			w.run(8 * time.Second)

			steps := []func(){func() { w.startKeeper("east/keeper") }, func() { w.reopen(0) }}
			if c.reopenFirst {
				steps[0], steps[1] = steps[1], steps[0]
			}
			for _, step := range append(steps, func() { w.startGate("east/gate-0") }) {
				step()
				w.run(10 * time.Second)
			}
			if got := w.named("east/gate-1").spendAll(0); got != limit {
				t.Errorf("after the reopening, a tenant that had spent nothing got %d of %d\n%s", got, limit, w.describe(0))
			}
		})
	}
}

func TestUnitsInDoubtAreShownUntilALateHandOverSavesThem(t *testing.T) {
	w := newWorld(t, 1, day, 5, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	g := w.named("east/gate-0")
	g.allows(3)
	w.named("east/keeper").kill()
	w.disks[g.name] = g.Leave()
	g.kill()
	w.run(10 * time.Second)
	w.startKeeper("east/keeper")
	w.run(10 * time.Second)
	w.reload()
	forfeited := func() int { return long.CountForfeited(func(count func(*long.Record)) { count(w.Ledger.Long()) }) }
	if long := w.Ledger.Long(); forfeited() != 1 || long.InDoubt(long.Account(1), day.At(w.now()), 0) != 20 {
		t.Errorf("the log does not show that the region's 20 units are in doubt")
	}
	w.startGate("east/gate-0")
	w.run(5 * time.Second)
	if forfeited() != 0 {
		t.Errorf("the limit still counts as forfeited")
	}
	w.named("west/gate-0").spends(97)
}

func TestADoubtedGateThatReturnsIsGrantedNothingThatALaterBrokerWouldMiss(t *testing.T) {
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 20 * time.Millisecond {
		w := newWorld(t, 1, day, 2, 3)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		away := w.named("east/gate-2")
		away.unlinkedUntil = w.mono + time.Hour
		w.named("east/keeper").kill()
		keeper := w.startKeeper("east/keeper")
		w.run(5 * time.Second)
		for range 3 { // the region is sent units, which are not in doubt
			w.named("east/gate-0").calls(0, 2)
			w.run(time.Second)
		}
		w.named("east/gate-0").calls(0, 10)
		w.run(time.Second)
		away.unlinkedUntil = 0
		w.stalledUntil = w.mono + 2*time.Second // the log does not hear that the gate has returned
		away.Spender().Probe()
		w.run(wait)
		away.allows(100)
		away.kill()
		keeper.kill()
		w.startKeeper("east/keeper")
		w.startGate("east/gate-2")
		w.run(10 * time.Second)
		w.named("west/gate-0").spendAll(0)
	}
}

func TestABrokerThatWasOnlyPausedStillClosesAGateThatDied(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 30 * time.Second} {
		for _, gateReturns := range []bool{true, false} {
			w := newWorld(t, 1, day, 5, 2)
			w.piecemeal = true
			w.put(0, terms{limit: 100})
			w.put(1, terms{limit: 100})
			w.run(time.Second)
			w.named("east/gate-0").ask(1)
			w.named("east/gate-0").allows(2)
			w.named("east/gate-1").allows(12)
			w.run(15 * time.Second)
			w.named("east/gate-0").kill()
			w.run(time.Second)
			w.named("east/keeper").pausedUntil = w.mono + pause
			w.run(2 * time.Second)
			if gateReturns {
				w.startGate("east/gate-0")
			}
			w.run(pause + 5*time.Second)
			w.named("east/gate-1").spends(86)
		}
	}
}

func TestOnlyTheLastBrokerToHearAGateCanCloseIt(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.named("east/keeper").pausedUntil = w.mono + 20*time.Second
	w.run(3 * time.Second)
	gate, other := w.named("east/gate-0"), w.named("east/gate-1")
	if other.IsBroker() {
		gate, other = other, gate
	}
	other.allows(9) // the keeper knows nothing of these
	gate.kill()
	other.kill()
	w.startGate("east/gate-2")
	w.run(broker.MissingFor + time.Minute)
	w.named("west/gate-0").spends(50)
}

func TestADeadGatesSeatCountsAgainstALowerLimitOnlyInFormat9(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		for _, after := range []time.Duration{0, time.Second, 3 * time.Second, 3100 * time.Millisecond, 10 * time.Second} {
			w := newWorld(t, 1, day, 5, 2)
			w.put(0, terms{limit: 1_000_000})
			w.run(time.Second)
			w.gates[0].allows(1)
			w.run(5 * time.Second) // every gate takes a seat of 10
			w.named("west/gate-0").kill()
			w.run(after)
			w.put(0, terms{limit: byFormat[int64](w, 400, 410)})
			w.run(10 * time.Second)
			w.gates[0].spends(399)
		}
	})
}

func TestAGateCannotReportForAnother(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	honest, thief := w.gates[0], w.gates[1]
	w.forge(thief, honest.Spender().Number(), 100)
	w.run(5 * time.Second)
	if bill := honest.ask(0); bill.Outcome != grant.Paid {
		t.Fatalf("the first call had outcome %d\n%s", bill.Outcome, w.describe(0))
	}
	honest.spends(99)
}

func TestWhatAWitnessRecordsAddsToWhatTheLivingGatesHaveSpent(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.named("east/gate-1").allows(2)
	w.run(15 * time.Second)
	dying := w.named("east/gate-0")
	dying.allows(1)
	w.named("east/keeper").cutUntil = w.mono + 15*time.Second // it alone hears of that call
	w.run(2900 * time.Millisecond)
	dying.kill()
	w.run(3 * time.Minute)
	if spent := w.Ledger.Long().Account(1).Spent(day.At(w.now())); spent != 3 {
		t.Errorf("the log knows of %d calls, and not 3\n%s", spent, w.describe(0))
	}
}

func TestAGateThatIsPartlyClosedHandsTheRestOverToTheNextBroker(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.piecemeal = true
	for tenant := range tenants {
		w.put(tenant, terms{limit: 100})
	}
	w.run(time.Second)
	g := w.named("east/gate-0")
	for tenant := range tenants {
		g.ask(tenant)
	}
	w.run(10 * time.Second)
	g.pausedUntil, g.harm = w.mono+6*time.Second, silenced
	if !w.runUntil(6*time.Second, func() bool { return w.Ledger.Long().Region(0).Spenders[0].Recorded != 0 }) {
		t.Fatal("the paused gate was never taken for dead")
	}
	w.named("east/keeper").kill()
	w.startKeeper("east/keeper")
	w.run(15 * time.Second)
	if got := g.spendAll(tenants - 1); got != 99 {
		t.Errorf("the tenant got %d of the 99 units that were left\n%s", got, w.describe(tenants-1))
	}
}
