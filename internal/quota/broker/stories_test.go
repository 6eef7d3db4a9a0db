package broker_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// Each of these histories once overspent or stranded a limit, or would without a rule that random histories seldom put to the test.
// The judge watches every call of them.

const day account.Period = 24 * 60 * 60

// allows sends a gate so many calls of tenant 0, one after another, and returns how many it allowed.
func (g *process) allows(calls int) (allowed int) {
	for range calls {
		if g.ask(0).Outcome == grant.Paid {
			allowed++
		}
	}
	return allowed
}

func (g *process) spends(want int) {
	if got := g.spendAll(0); got != want {
		g.w.Fatalf("stranded: %s allowed %d more calls, and not %d\n%s", g.name, got, want, g.w.describe(0))
	}
}

// killRegion kills the keeper and the first gate of a region, and starts them again.
func (w *world) killRegion(region string) {
	w.named(region + "/gate-0").kill()
	w.named(region + "/keeper").kill()
	w.startKeeper(region + "/keeper")
	w.startGate(region + "/gate-0")
	w.run(8 * time.Second)
}

func TestRegionsThatAllSpendAtOnceEndAtALoweredLimit(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 20000})
	w.run(time.Second)
	for _, g := range w.gates { // so that each draws on the reserve
		g.allows(12)
	}
	w.run(10 * time.Second)
	w.put(0, terms{limit: 200})
	w.run(6 * time.Second)
	for range 200 {
		for _, g := range w.gates {
			g.allows(1)
		}
	}
	w.gates[0].spendAll(0)
	if got := w.record(0, day.At(w.now())).allowed; got != 200 {
		t.Errorf("the window ended at %d, and not at its new limit of 200", got)
	}
}

func TestARecallThatIsLostIsRepeated(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 2000})
	w.run(time.Second)
	busy, idle := w.gates[0], w.gates[1]
	busy.allows(1)
	w.run(time.Second) // the idle gate takes its seat
	for spent := 1; spent < 1999; spent += busy.allows(1) {
		if w.run(time.Millisecond); !idle.Spender().HasUrgent() {
			w.keepers[0].Spenders[idle.Spender().Number()] = nil // no recall reaches it, but its requests are answered
		}
	}
	delete(w.keepers[0].Spenders, idle.Spender().Number())
	busy.allows(1)
	w.run(time.Second)
	busy.spends(2000 - int(w.record(0, day.At(w.now())).allowed))
}

func TestUnitsForCallsThatGaveUpCanGoToAnotherRegion(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 20000})
	w.run(time.Second)
	east, west := w.gates[0], w.gates[1]
	east.allows(1)
	w.run(time.Second)
	w.named("west/keeper").RecallAll(1, day.At(w.now()), west.Now()) // so that the next call is granted its unit, and no seat
	w.run(2 * broker.Heartbeat)
	west.calls(0, 1)
	west.waiting = nil
	w.run(time.Second)
	east.spends(19999)
}

func TestAGateThatStopsBeforeItKnowsItsNumberCostsNothing(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	starting := w.startGate("east/gate-1")
	w.runUntil(time.Second, func() bool { return starting.helloAt != 0 })
	starting.deafUntil = w.mono + time.Hour
	w.run(time.Second)
	starting.stop()
	w.named("east/keeper").kill()
	w.run(5 * time.Second)
	w.startGate("east/gate-1")
	w.startKeeper("east/keeper")
	w.run(5 * time.Second)
	w.named("west/gate-0").spends(100)
}

func TestABrokerThatHasNotHeardOfAReopeningCannotSayThatTheWindowIsSpent(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.killRegion("west")
	east := w.named("east/gate-0")
	east.spends(50)

	w.named("east/keeper").deafUntil = w.mono + time.Second
	w.reopen(0)
	w.run(100 * time.Millisecond)
	east.spends(50)
}

func TestATenantLosesNothingForALoweringOfItsPlanBeforeItJoined(t *testing.T) {
	w := newWorld(t, 1, account.Month, 2, 1)
	w.putPlan(1, terms{limit: 1000})
	w.join(1, 1)
	w.putPlan(1, terms{limit: 100})
	w.leap(w.now().Add(240 * time.Hour))
	w.join(0, 1)
	w.run(time.Second)
	w.killRegion("west")
	w.named("east/gate-0").spends(50)
}

func TestARegionThatLosesPowerJustAfterALoweringTakesOnlyItsPartOfTheNewLimit(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	w.leap(day.At(w.now()).End.Add(-3 * time.Second))
	w.put(0, terms{limit: 100})
	w.run(time.Minute)
	w.killRegion("west")
	w.named("east/gate-0").spends(50)
}

func TestATenantLosesOnlyARegionsPartThoughItsPlanWasLoweredBeforeAndAfterItJoined(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		w := newWorld(t, 1, account.Month, 2, 1)
		w.putPlan(1, terms{limit: 1000})
		w.join(1, 1)
		w.putPlan(1, terms{limit: 200})
		w.join(0, 1)
		w.putPlan(1, terms{limit: 100})
		w.reload()
		w.run(time.Second)
		w.killRegion("west")
		east := w.named("east/gate-0")
		east.spends(50)

		w.putPlan(1, terms{limit: 1000})
		w.run(time.Second)
		east.spends(byFormat(w, 500-50, 1000-50-50))
	})
}

func TestALimitThatATenantNeverHadExcusesNoLoss(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		w := newWorld(t, 1, account.Month, 2, 1)
		w.putPlan(1, terms{limit: 1000})
		w.join(1, 1)
		w.putPlan(1, terms{limit: 100})
		w.join(0, 1)
		w.run(time.Second)
		w.named("west/gate-0").allows(9)
		w.killRegion("west")
		w.putPlan(1, terms{limit: 98})
		w.run(time.Second)
		w.named("east/gate-0").spends(byFormat(w, 49, 98-50))
	})
}

func TestARaiseOfThePlanThatATenantLeavesInTheSameChangeExcusesNoLoss(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		w := newWorld(t, 1, day, 2, 1)
		w.putPlan(1, terms{limit: 100})
		w.join(0, 1)
		w.run(time.Second)
		w.named("west/gate-0").allows(9)
		w.killRegion("west")

		next := *w.policy()
		next.plans[1].limit, next.limits[0].slot = 1000, 0
		w.operate(next, func(l *ledger.Ledger, _ ledger.Entry) {
			l.EditSlots([]*nodev1.Slot{w.slot(&next, 1)})
			l.Edit(next.limits[0].account, account.Terms{Period: day, Limit: 100})
		})
		w.run(time.Second)
		w.named("east/gate-0").spends(50)
	})
}

func TestAPlanThatATenantJoinsWhileGatesAreMissingExcusesNoLoss(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		w := newWorld(t, 1, account.Month, 2, 1)
		w.putPlan(1, terms{limit: 1000})
		w.join(1, 1)
		w.putPlan(1, terms{limit: 100})
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.named("west/gate-0").allows(9)
		w.named("west/gate-0").kill()
		w.named("west/keeper").kill()
		w.startKeeper("west/keeper")
		g := w.startGate("west/gate-1") // a new name, so the broker still hopes for the marks of the old one
		w.run(8 * time.Second)
		g.allows(1)
		w.join(0, 1)
		w.startGate("west/gate-0")
		w.run(8 * time.Second)
		g.spendAll(0)
	})
}

func TestALoweringJustAfterAnEdgeKeepsTheCeilingOfTheLastWindow(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	w.cut["east"] = true // so that it settles nothing
	w.put(0, terms{limit: 100})
	last := day.At(w.now())
	w.leap(last.End.Add(time.Second))
	w.put(0, terms{limit: 50})
	long := w.Ledger.Long()
	if units, _ := long.Exposure(long.Account(1), last, 0); units != 500 {
		t.Errorf("a region that lost power now would be charged %d units of the last window, where it may have spent 500", units)
	}
}

func TestARegionThatWaitsForItsDeadGatesCanSpendTheRestOfALoweredLimit(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.named("west/gate-0").kill()
	w.named("west/keeper").kill()
	w.startKeeper("west/keeper")
	g := w.startGate("west/gate-1") // a new name, so the broker still hopes for the marks of the old one
	w.run(8 * time.Second)
	allowed := 0
	for range 10 {
		allowed += g.allows(20)
		w.run(time.Second)
	}
	if allowed != 50 {
		t.Errorf("%d calls were allowed, where east had 50 units to give\n%s", allowed, w.describe(0))
	}
}

func TestABrokerWaitsForAGateThatHasYetToReadItsDisk(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	g, k := w.gates[0], w.keepers[0]
	spent := g.allows(10)
	k.kill()
	g.stop()
	w.run(30 * time.Second)
	left := w.disks[g.name]
	delete(w.disks, g.name)

	w.startKeeper(k.name)
	g = w.startGate(g.name)
	g.Spender().ExpectInheritance()
	w.run(time.Minute)
	g.do(func() { g.Spender().Inherit(left) })
	w.run(10 * time.Second)
	g.spends(100 - spent)
}

func TestANewAccountGetsNoUnitsOfTheLastWithItsID(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	w.put(0, terms{limit: 100})
	w.delete(0)
	w.leap(day.At(w.now()).End.Add(time.Hour))
	w.run(2 * time.Second)

	g := w.gates[0]
	w.keepers[0].deafUntil = w.mono + 2*time.Second
	w.put(0, terms{limit: 100})
	w.run(100 * time.Millisecond)
	if got := g.allows(10); got > 0 {
		t.Errorf("a broker that knows only the deleted account granted %d units, which it will forget", got)
	}
	w.run(3 * time.Second)
	g.spends(100)
}

func TestABrokerThatIsBehindGrantsNothingOfAWindowThatAGateHasForgotten(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	first, slow := w.gates[0], w.gates[1]
	first.spends(100)
	w.keepers[0].kill() // before the log has heard what was spent
	k := w.startKeeper("east/keeper")

	first.unlinkedUntil, slow.skew = w.mono+time.Hour, -30*time.Second
	w.origin += day.At(w.now()).End.Add(3*time.Second) - w.now()
	w.runUntil(2*time.Second, k.IsBroker)
	k.deafUntil = w.mono + time.Hour
	w.runUntil(3*time.Second, func() bool { return first.Long().Time > day.At(w.now()).Start.Add(5*time.Second) })
	slow.deafUntil, slow.leasedUntil = w.mono+time.Hour, w.mono+time.Second
	slow.Long().Time = k.Long().Time // it is as far behind as the broker
	first.unlinkedUntil = 0
	w.runUntil(time.Second, first.Spender().Attached)
	slow.allows(10)
}

func TestABrokerWithASlowClockAsksForUnits(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.named("east/keeper").skew = -time.Hour
	w.leap(day.At(w.now()).End.Add(time.Minute))
	w.run(2 * time.Second)
	w.named("east/gate-0").spends(100)
}

// Gates that cannot reach each other lose a little precision on short windows, and should lose no more on long ones.
func TestAGateMakesWayForTheKeeperThoughItsNeighbourCannotReachIt(t *testing.T) {
	for _, neighbourWasHeard := range []bool{false, true} {
		w := newWorld(t, 1, day, 2, 2)
		w.put(0, terms{limit: 100})
		w.named("east/keeper").kill()
		broker, neighbour := w.named("east/gate-0"), w.named("east/gate-1")
		w.runUntil(3*time.Second, func() bool { return broker.IsBroker() || neighbour.IsBroker() })
		if neighbour.IsBroker() {
			broker, neighbour = neighbour, broker
		}
		if neighbourWasHeard {
			w.run(time.Second)
		} else {
			broker.OvertakeRequestsOf(neighbour.Spender().Number()) // for a request that is on its way
		}
		broker.unlinkedUntil = w.mono + time.Hour
		k := w.startKeeper("east/keeper")
		if !w.runUntil(15*time.Second, k.IsBroker) {
			t.Fatalf("the keeper has not become the broker again (the gate had heard its neighbour: %t)", neighbourWasHeard)
		}
		broker.unlinkedUntil = 0
		neighbour.spends(100)
	}
}

func TestWhatGatesSpendAndThenDieWithCountsAgainstALoweredLimit(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	w.put(0, terms{limit: 20000})
	w.put(0, terms{limit: 100})
	w.run(6 * time.Second)
	w.gates[0].allows(10)
	w.gates[0].kill() // the broker has not heard that the last of those calls was allowed
	g := w.startGate("east/gate-0")
	w.run(6 * time.Second)
	g.spendAll(0)
}

func TestALossBeforeALoweringDoesNotExcuseOneAfterIt(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	for _, limit := range []int64{20000, 100} {
		w.put(0, terms{limit: limit})
		w.run(6 * time.Second)
		w.gates[0].allows(10)
		w.gates[0].kill()
		w.startGate("east/gate-0")
		w.run(6 * time.Second)
	}
	w.gates[0].spendAll(0)
}

func TestABrokerThatIsCutOffGrantsNothingBeyondItsHorizon(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-9 * time.Second))
	w.run(2 * time.Second)
	east := w.named("east/gate-0")
	w.named("east/keeper").cutUntil = w.mono + time.Hour
	east.skew = 8 * time.Second // so that it is in the new window before it has voted for another broker
	east.allows(50)
	w.named("east/keeper").kill()
	east.kill()
	w.run(10 * time.Second)
	w.named("west/gate-0").spends(100)
}

func TestAGateThatIsBeingClosedIsGrantedNothing(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	east, keeper := w.named("east/gate-0"), w.named("east/keeper")
	east.cutUntil, east.unlinkedUntil = w.mono+time.Hour, w.mono+time.Hour
	w.runUntil(5*time.Second, keeper.HasSentClosing)
	east.cutUntil, east.unlinkedUntil = 0, 0
	east.Spender().Probe()
	east.do(east.follow)
	w.run(10 * time.Millisecond)
	east.allows(1) // while the closing is on its way to the log
	w.run(time.Second)
	w.named("west/gate-0").spendAll(0)
}

func TestAGiftThatArrivesTwiceIsMadeOnce(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	var gift *nodev1.QuotaCommand
	w.trace = func(from, _ string, m proto.Message) {
		if c, ok := m.(*nodev1.QuotaCommand); ok && from == "west/keeper" && len(c.Broker.Changes) > 0 && c.Broker.Changes[0].Give > 0 {
			gift = c
		}
	}
	for east := w.named("east/gate-0"); gift == nil; w.run(time.Second) {
		east.allows(100)
	}
	before := w.describe(0)
	w.commitCommand(w.named("west/keeper"), "", gift, false)
	if after := w.describe(0); after != before {
		t.Errorf("the shares were\n%sand are now\n%s", before, after)
	}
}

func TestGatesThatCannotReachTheirBrokerObeyALowering(t *testing.T) {
	w := newWorld(t, 1, day, 1, 3)
	w.put(0, terms{limit: 1_000_000})
	w.run(time.Second)
	w.gates[0].allows(1)
	w.run(time.Second) // every gate takes a seat of 500
	for _, g := range w.gates {
		g.unlinkedUntil = w.mono + time.Hour
	}
	w.put(0, terms{limit: 100})
	w.run(6 * time.Second)
	for _, g := range w.gates {
		g.allows(100)
	}
}

func TestAGateThatHasHandedOverAllowsNothing(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	w.put(0, terms{limit: 1_000_000})
	w.run(time.Second)
	g := w.gates[0]
	g.allows(1)
	g.Spender().Stop(g.Now())
	if got := g.allows(1); got > 0 {
		t.Error("a call that came late was allowed, and the final mark does not count it")
	}
}

func TestATenantThatSignsUpAfterARestoreAndAReopeningHasItsMonth(t *testing.T) {
	w := newWorld(t, 1, account.Month, 2, 1)
	w.backUp()()
	w.run(2 * time.Second)
	w.put(1, terms{limit: 100})
	w.run(2 * time.Second)
	if got := w.gates[0].spendAll(1); got != 0 {
		t.Errorf("%d calls were allowed of a limit that the backup may have lacked, and that nobody has reopened", got)
	}
	w.operate(*w.policy(), func(l *ledger.Ledger, e ledger.Entry) { l.Apply(e, &nodev1.QuotaCommand{ReopenNew: true}) })
	w.reload()
	w.leap(w.now().Add(240 * time.Hour))
	w.put(0, terms{limit: 100})
	w.run(2 * time.Second)
	w.gates[0].spends(100)

	w.backUp()()
	w.run(2 * time.Second)
	w.put(2, terms{limit: 100})
	w.run(2 * time.Second)
	if got := w.gates[0].spendAll(2); got != 0 {
		t.Errorf("%d calls were allowed after a second restore, on the word that was given after the first", got)
	}
}

func TestCallsThatCameBeforeTheirWindowAreCountedEverywhere(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-4 * time.Second))
	w.run(time.Second)
	fast := w.gates[0]
	fast.skew = 4 * time.Second
	fast.allows(1)
	w.run(3 * time.Minute)
	w.gates[0], w.gates[1] = w.gates[1], w.gates[0] // the other is asked first
	w.checkRemaining()
}

func TestAShadowLimitsFirstCallsOfAWindowAreCounted(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100, shadow: true})
	w.leap(day.At(w.now()).End.Add(-time.Second))
	for range 2 { // one call on each side of the edge
		w.run(700 * time.Millisecond)
		w.gates[1].allows(1)
	}
	w.run(3 * time.Minute)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.checkRemaining()
}

func TestALogWithNoLeaderAcrossAnEdgeCostsTimeAndNoUnits(t *testing.T) {
	w := newWorld(t, 1, day, 5, 2)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-10 * time.Second))
	w.run(time.Second)
	w.stalledUntil = w.mono + 30*time.Second
	w.run(10 * time.Second)
	for w.mono < w.stalledUntil-time.Second {
		for _, g := range w.gates {
			if outcome := g.ask(0).Outcome; outcome != grant.Unavailable {
				t.Fatalf("%s answered with outcome %d, in a window that is beyond every horizon", g.name, outcome)
			}
		}
		w.run(500 * time.Millisecond)
	}
	w.run(3 * time.Second)
	for _, g := range w.gates {
		if g.allows(1) != 1 {
			t.Errorf("%s still refuses, 2 s after the log has a leader again", g.name)
		}
	}
	w.gates[0].spends(100 - len(w.gates))
}

// The tenant was busy in the last window, so gates have seats of the old limit, and it may have a usual region.
func TestAnUnusedWindowEndsAtItsLoweredLimit(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, day, 5, 2)
		w.put(0, terms{limit: []int64{1000, 20000, 1_000_000}[seed%3]})
		w.leap(day.At(w.now()).End.Add(-20 * time.Second))
		w.run(time.Second)
		w.callAtRandom(w.gates[:1+w.IntN(len(w.gates))], 18*time.Second)
		w.run(w.upTo(8 * time.Second)) // the lowering comes on either side of the edge
		lowered := 1 + w.Int64N(900)
		w.put(0, terms{limit: lowered})
		w.run(5 * time.Second)

		w.disorder = 0.1
		w.callAtRandom(w.gates, 10*time.Second)
		w.disorder = 0
		w.gates[0].spendAll(0)
		if got := w.record(0, day.At(w.now())).allowed; got != lowered {
			t.Errorf("seed %d: the window ended at %d, and not at its new limit of %d", seed, got, lowered)
		}
	}
}

// callAtRandom sends small bursts of tenant 0's calls to some gates, for so long.
func (w *world) callAtRandom(gates []*process, lasts time.Duration) {
	const pause = 200 * time.Millisecond
	for range lasts / pause {
		gates[w.IntN(len(gates))].calls(0, 1+w.IntN(30))
		w.run(pause)
	}
}

func TestACallIsCountedThoughItsGatesClockThenStepsBackOverAnEdge(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 20000})
	w.run(time.Second)
	w.gates[1].allows(1) // so that every gate has a seat of the next day
	w.leap(day.At(w.now()).End.Add(-8 * time.Second))
	w.run(20 * time.Second)
	w.gates[0].calls(0, 1)
	w.gates[0].skew = -30 * time.Second
	w.run(time.Second)
	w.gates[0].skew = 0
	w.run(3 * time.Minute)
	w.gates[0], w.gates[1] = w.gates[1], w.gates[0] // the other is asked first
	w.checkRemaining()
}

func TestAThirteenthRegionTakesThePlaceOfOneThatIsGone(t *testing.T) {
	w := newWorld(t, 1, day, 1, 1)
	for region := range account.MaxRegions - 1 {
		w.startGate(fmt.Sprintf("region-%d/gate-0", region))
	}
	w.run(3 * time.Second)
	w.put(0, terms{limit: 120})
	w.run(time.Second)
	gone := w.named("region-3/gate-0")
	gone.allows(7)
	gone.stop()
	w.run(5 * time.Second)
	g := w.startGate("thirteenth/gate-0")
	w.run(5 * time.Second)
	if w.Ledger.Deal().Latest().Find(g.Self().Incarnation) != nil {
		t.Fatal("it took the place of a region that may be restarting")
	}
	w.leap(w.now().Add(time.Hour))
	w.run(5 * time.Second)
	w.reload()
	if w.Ledger.Deal().Latest().Find(g.Self().Incarnation) == nil {
		t.Fatal("its gate was never listed")
	}
	g.spends(113)
}

// Nothing on a disk tells this from a cluster that had no leader across the edge and was killed after it (K13).
func TestAClusterThatIsKilledTenSecondsBeforeAWindowLosesNoneOfIt(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-15 * time.Second))
	w.run(5 * time.Second)
	for _, region := range regionNames[:5] {
		w.named(region + "/gate-0").kill()
		w.named(region + "/keeper").kill()
	}
	w.run(15 * time.Second)
	for _, region := range regionNames[:5] {
		w.startKeeper(region + "/keeper")
		w.startGate(region + "/gate-0")
	}
	w.run(10 * time.Second)
	w.gates[0].spends(100)
}

// The repeat has told the broker that the gate holds nothing, so the units of the first answer have gone to another gate.
func TestALateAnswerToAnEarlierRequestRaisesNoMark(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	slow, keeper := w.gates[0], w.keepers[0]
	slow.unlinkedUntil, slow.harm = w.mono+time.Hour, silenced
	slow.pausedUntil = w.mono + 3*broker.Heartbeat // so that it sends only what this test delivers
	w.run(10 * time.Millisecond)
	askFor50 := func() *nodev1.MarkRequest {
		for range 50 {
			slow.Spender().Await(1, day.At(w.now()), 1)
		}
		return slow.Flush(slow.Now()).Request
	}
	late := keeper.Serve(askFor50(), slow.name, keeper.Now())
	if len(late.GetGrants()) != 1 || late.Grants[0].Units < 50 {
		t.Fatalf("the first request was answered with %v", late)
	}
	w.run(broker.Heartbeat)
	slow.Work(slow.Now()) // its calls give up
	keeper.Serve(slow.Flush(slow.Now()).Request, slow.name, keeper.Now())
	w.run(broker.Heartbeat)
	askFor50() // which is lost
	slow.Spender().Take(late, slow.Now())
	w.run(broker.Heartbeat)
	slow.calls(0, 50)
	w.gates[1].allows(100)
}

// The old leader had stamped an entry that makes the west the usual region, and the next leader commits it after the window has begun.
// So it would not be enough for voters to save a horizon past the window's start, if brokers then lent by that (K13).
func TestAnEntryThatOutlastsAStallDoesNotDealAnOpenWindowAnew(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 100})
	end := day.At(w.now()).End
	w.leap(end.Add(-20 * time.Second))
	w.run(time.Second)
	stamped, west := w.now(), w.Ledger.Long().Region(1)
	w.stalledUntil = w.mono + time.Hour
	w.run(21 * time.Second)
	for _, g := range w.gates {
		g.allows(20)
	}
	origin := w.origin
	w.origin, w.stalledUntil = origin+stamped-w.now(), 0
	w.commit(w.named("west/keeper"), quotasim.Applying(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{
		Sender: west.Broker.Incarnation, Tenure: west.Tenure, Sequence: west.Applied + 1, Changes: []*nodev1.ShareChange{{Account: 1, End: int64(end), Usual: true}},
	}}))
	w.origin = origin
	w.run(commitDelay / 2)
	w.named("west/gate-0").allows(40)
	w.run(5 * time.Second)
	w.named("west/gate-0").spendAll(0)
}
