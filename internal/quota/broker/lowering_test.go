package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// docs/limits.md: from 5 s after a lowering, at most the new limit more is allowed. There is no fault here.
// The world's judge holds every call to that, and fails with "overspent".
func TestALoweredLimitAllowsAtMostThatMuchMore(t *testing.T) {
	const limit, cost = 100, 51
	for _, c := range []struct {
		name  string
		first int64
	}{{"control: 100 all along", limit}, {"1000 lowered to 100", 1000}} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(20) {
				w := newWorld(t, seed, day, 5, 1)
				w.put(0, terms{limit: c.first})
				w.run(time.Second)
				w.gates[0].allows(12) // which makes that region the usual one, so that the others give it units
				w.run(15 * time.Second)
				w.put(0, terms{limit: limit, cost: cost})
				w.run(6 * time.Second)
				allowed := 0
				for range 60 {
					allowed += w.gates[w.IntN(5)].allows(1)
					w.run(100 * time.Millisecond)
				}
				if allowed*cost > limit {
					t.Fatalf("seed %d: %d more units were allowed, of a limit of %d", seed, allowed*cost, limit)
				}
			}
		})
	}
}

// endsWithLimitReached has a tenant call two regions 50 times a second each, with no fault. It reports whether the
// tenant is told limit_reached within five minutes of its last allowed call, and how many calls were allowed.
func endsWithLimitReached(t *testing.T, seed uint64, first, then int64) (bool, int64) {
	w := newWorld(t, seed, day, 5, 1)
	w.put(0, terms{limit: first})
	w.run(time.Second)
	for range 10 + w.IntN(50) {
		w.gates[w.IntN(2)].allows(1)
		w.run(w.upTo(500 * time.Millisecond))
	}
	w.run(15 * time.Second)
	w.put(0, terms{limit: then})
	w.run(6 * time.Second)
	reached := false
	for last := w.mono; !reached && w.mono-last < 5*time.Minute; w.run(w.upTo(20 * time.Millisecond)) {
		switch w.gates[w.IntN(2)].ask(0).Outcome {
		case grant.Paid:
			last = w.mono
		case grant.Reached:
			reached = true
		}
	}
	return reached, w.record(0, day.At(w.now())).allowed
}

func TestALoweredLimitEndsWithLimitReached(t *testing.T) {
	for _, c := range []struct {
		name  string
		first int64
	}{{"control: 200 all along", 200}, {"2000 lowered to 200", 2000}} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(40) {
				if reached, allowed := endsWithLimitReached(t, seed, c.first, 200); !reached {
					t.Errorf("seed %d: after %d calls of 200, the tenant got nothing but share_empty for five minutes", seed, allowed)
				}
			}
		})
	}
}

// docs/limits.md: a change of cost divides a limit badly only "for the rest of any window that is then open".
// In a later window, a tenant with no usual region can send a fifth of a small limit to any region at once.
func TestLaterWindowsAreDealtByThePresentCost(t *testing.T) {
	for _, c := range []struct {
		name      string
		firstCost int64
	}{{"control: the cost was always 1", 1}, {"the cost was once 50", 50}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.put(0, terms{limit: 100, cost: c.firstCost})
			w.run(2 * time.Second)
			w.put(0, terms{limit: 100, cost: 1})
			w.leap(w.now().Add(72 * time.Hour))
			w.run(10 * time.Second)
			for _, g := range w.gates {
				if got := g.allows(1); got != 1 {
					t.Errorf("three days later, the window's first call in %s was refused", g.region)
				}
			}
		})
	}
}

// docs/limits.md: what RateLimit says remains is exact for a client that stays with one gate.
func TestRateLimitLeavesOutWhatWasForfeited(t *testing.T) {
	for _, c := range []struct {
		name  string
		crash bool
	}{{"control: no crash", false}, {"another region loses power", true}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.put(0, terms{limit: 100})
			w.run(2 * time.Second)
			if c.crash {
				w.killRegion("west")
			}
			w.run(5 * time.Minute)
			g := w.named("east/gate-0")
			bill := g.ask(0)
			if bill.Outcome != grant.Paid {
				t.Fatalf("the first call was refused")
			}
			if said, got := bill.Lines[0].Remaining, int64(g.spendAll(0)); said != got {
				t.Errorf("RateLimit said that %d remained, and limit_reached came after %d", said, got)
			}
		})
	}
}

func TestAPowerLossAfterALoweringTakesOnlyTheUsualRegionsPart(t *testing.T) {
	for name, lower := range map[string]func(*world){
		"its own limit": func(w *world) { w.put(0, terms{limit: 100}) },
		"its plan":      func(w *world) { w.putPlan(1, terms{limit: 100}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.putPlan(1, terms{limit: 1000})
			w.join(0, 1)
			w.run(time.Second)
			w.named("west/gate-0").allows(12)
			w.run(15 * time.Second)
			lower(w)
			w.run(5 * time.Second)
			w.killRegion("west")
			if got := w.named("east/gate-0").spendAll(0); got < 88*43/100 {
				t.Errorf("the tenant got %d of the 88 units that were left\n%s", got, w.describe(0))
			}
		})
	}
}

func TestAPlansNewCostDealsTheWindowsAfterTheTenantsNextCall(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.putPlan(1, terms{limit: 100, cost: 50})
	w.join(0, 1)
	w.putPlan(1, terms{limit: 100})
	w.run(time.Second)
	w.gates[0].spends(100)
	w.reload()
	w.leap(w.now().Add(24 * time.Hour))
	w.run(10 * time.Second)
	for _, g := range w.gates {
		if got := g.allows(9); got != 9 {
			t.Errorf("%s allowed %d of the window's first 9 calls there", g.region, got)
		}
	}
}

// The region had been sent over half of the old limit.
func TestALoweringAfterAPowerLossLeavesWhatTheUsualRegionDidNotHold(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.named("west/gate-0").allows(12)
		w.run(15 * time.Second)
		w.killRegion("west")
		w.put(0, terms{limit: byFormat[int64](w, 100, 800)})
		w.run(5 * time.Second)
		if got := w.named("east/gate-0").spendAll(0); got < byFormat(w, 88*43/100, 800-heldByWest) {
			t.Errorf("the tenant got only %d calls\n%s", got, w.describe(0))
		}
	})
}

// The log records the loss only after the lowering.
func TestALoweringWhileTheUsualRegionIsDownLeavesWhatThatDidNotHold(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.named("west/gate-0").allows(12)
		w.run(15 * time.Second)
		w.named("west/gate-0").kill()
		w.named("west/keeper").kill()
		w.run(10 * time.Second)
		w.put(0, terms{limit: byFormat[int64](w, 100, 800)})
		w.run(5 * time.Second)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(10 * time.Second)
		if got := w.named("east/gate-0").spendAll(0); got < byFormat(w, 88*43/100, 800-heldByWest) {
			t.Errorf("the tenant got only %d calls\n%s", got, w.describe(0))
		}
	})
}

func TestABrokerThatHearsOfALoweringAfterItsGateReportsWhatWasSpent(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		w := newWorld(t, 1, day, 3, 1)
		w.faultless = true
		w.put(0, terms{limit: 1_000_000})
		w.run(time.Second)
		for range 30 { // the log hears of a large limit's calls only after a minute
			w.named("west/gate-0").allows(100)
			w.run(200 * time.Millisecond)
		}
		w.run(20 * time.Second)
		w.named("west/keeper").deafUntil = w.mono + 300*time.Millisecond
		w.put(0, terms{limit: 1900})
		w.run(5 * time.Second)
		w.named("east/gate-0").spends(0)
	})
}

func TestAShadowLimitCountsTheCallsOfAGateThatStopsBeforeTheLogListsIt(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100, shadow: true})
	w.stalledUntil = w.mono + 5*time.Second
	g := w.startGate("east/gate-1")
	w.run(time.Second)
	g.allows(30)
	g.stop()
	w.run(3 * time.Minute)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.checkRemaining()
}

// Nobody pays a debt while a region that should pay too is out of reach, so the others must hold their parts back.
func TestRegionsHoldBackTheirPartsOfADebtThatCannotBePaid(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.cut["north"] = true
	w.run(5 * time.Second)
	w.named("east/gate-0").allows(9)
	w.run(10 * time.Second)
	w.put(0, terms{limit: 15})
	w.run(6 * time.Second)
	for _, g := range w.gates {
		g.calls(0, 3)
	}
	w.run(time.Second)
	if got := w.record(0, day.At(w.now())).allowed; got > 15 {
		t.Errorf("the window is at %d, above its new limit of 15", got)
	}
}

// TestNoHistoryOverspendsALossThatWasSpread has regions lose power just after they have spent what they were sent,
// between lowerings, raises and moves to a plan that once had a higher limit.
func TestNoHistoryOverspendsALossThatWasSpread(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
			a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 1), tell: tell, down: map[string]bool{}}
			highest := one[int64](a, 100, 1000)
			a.putPlan(1, terms{limit: 10 * highest})
			a.join(1, 1)
			a.putPlan(1, terms{limit: highest})
			a.put(0, terms{limit: highest})
			for range 6 {
				a.run(time.Second + a.upTo(6*time.Second))
				switch g, limit := a.gate(), highest/one[int64](a, 1, 2, 10); a.IntN(8) {
				case 0, 1, 2:
					a.say("limit %d", limit)
					a.put(0, terms{limit: limit})
				case 3:
					one(a, func() { a.say("joins the plan"); a.join(0, 1) }, func() { a.say("reopened"); a.reopen(0) })()
				default:
					a.say("%s spends and loses power", g.region)
					g.allows(12)
					a.run(8 * time.Second)
					g.calls(0, int(highest)/one(a, 2, 100))
					a.run(20 * time.Millisecond)
					a.world.killRegion(g.region)
				}
			}
			a.run(6 * time.Second)
			a.spendEverything()
			a.put(0, terms{limit: highest})
			a.run(time.Second)
			a.gate().spendAll(0)
		})
	})
}

// TestNoHistoryOverspendsALossAroundALowering has a region that was sent units lose power just before or after a lowering.
// Its broker may know of that and be unable to tell the log, and its gates may go on spending.
func TestNoHistoryOverspendsALossAroundALowering(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
			a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5, 5}[seed%4], 1+int(seed/4%2)), tell: tell, down: map[string]bool{}}
			highest := one[int64](a, 300, 1000, 1900)
			a.putPlan(1, terms{limit: one(a, highest, 10*highest)})
			a.putPlan(1, terms{limit: highest})
			a.join(0, 1)
			a.run(time.Second)
			for range 1 + a.IntN(2) {
				g := a.gate()
				if other := a.gate().region; other != g.region && a.IntN(2) == 0 {
					a.cut[other] = true // so no debt is paid, and the region keeps what it was sent
					a.run(4 * time.Second)
				}
				g.allows(12)
				a.run(one(a, 8*time.Second, 15*time.Second))
				edit := func() {
					limit := highest / one[int64](a, 1, 2, 4, 10, 10)
					a.say("limit %d", limit)
					one(a, func() { a.put(0, terms{limit: limit}) }, func() { a.putPlan(1, terms{limit: limit}) })()
				}
				spend := func() {
					a.say("calls in %s", g.region)
					for _, other := range slices.Clone(a.gates) {
						if other.region == g.region {
							other.calls(0, int(highest)/one(a, 2, 10, 50))
						}
					}
				}
				muteLog := func() { // the feed of the last entry still arrives
					a.stalledUntil = a.mono + a.upTo(12*time.Second)
					a.say("no leader for %v", a.stalledUntil-a.mono)
				}
				for range a.IntN(3) {
					edit()
					one(a, muteLog, muteLog, a.deafen, a.killKeeper, func() {})()
					for range a.IntN(one(a, 2, 16, 16)) {
						g.calls(0, int(seed/8%3))
						a.run(500 * time.Millisecond)
					}
					spend()
					a.run(a.upTo(one(a, 20*time.Millisecond, time.Second)))
				}
				a.say("%s loses power", g.region)
				for _, p := range slices.Concat(a.gates, a.keepers) {
					if p.region == g.region && (p == g || !p.IsGate() || a.IntN(3) > 0) {
						a.kill(p)
					}
				}
				for range 6 {
					one(a, edit, spend, a.wait, a.startOne, a.startOne, a.reload)()
					a.run(a.upTo(time.Second))
				}
				a.calm()
			}
			a.spendEverything()
			a.put(0, terms{limit: highest})
			a.run(time.Second)
			a.gate().spendAll(0)
		})
	})
}

// The region's gate spends all that it can under the new limit, and the log hears nothing of that before the power fails.
func TestWhatARegionLentAfterALoweringIsNotLentAgainAfterItsPowerLoss(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 1000})
		w.cut["north"] = true // so no debt is paid, and the region keeps what it was sent
		w.run(5 * time.Second)
		w.named("west/gate-0").allows(12)
		w.run(15 * time.Second)
		w.named("west/keeper").deafUntil = w.mono + 5*time.Second // nor has it time to give that back
		w.put(0, terms{limit: 100})
		w.stalledUntil = w.mono + 7*time.Second
		w.run(5500 * time.Millisecond)
		w.named("west/gate-0").allows(100)
		clear(w.cut)
		w.killRegion("west")
		w.named("east/gate-0").spendAll(0)
	})
}

// The window's ceiling is the plan's old limit, which this tenant never had.
func TestALossIsNotSpreadUnderALimitThatThePlanHadBeforeTheTenantJoined(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.putPlan(1, terms{limit: 1000})
		w.join(1, 1)
		w.putPlan(1, terms{limit: 100})
		w.join(0, 1)
		w.run(time.Second)
		w.named("west/gate-0").allows(12)
		w.run(15 * time.Second)
		w.named("west/gate-0").calls(0, 40)
		w.run(20 * time.Millisecond)
		w.killRegion("west")
		w.named("east/gate-0").spendAll(0)
	})
}

// The broker hears of a lowering, and of neither the raise nor the lowering that follow it.
func TestWhatALaggingBrokerLentAmidEditsIsNotLentAgainAfterItsPowerLoss(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		g, keeper := w.named("west/gate-0"), w.named("west/keeper")
		w.put(0, terms{limit: 1000})
		w.cut["north"] = true // so no debt is paid, and the region keeps what it was sent
		w.run(5 * time.Second)
		g.allows(12)
		w.run(15 * time.Second)
		w.put(0, terms{limit: 200})
		w.run(500 * time.Millisecond)
		w.put(0, terms{limit: 1000})
		w.run(20 * time.Millisecond)
		g.allows(1)
		if !w.inFormat8 {
			w.run(2 * time.Second)
		} else if !w.runUntil(10*time.Second, func() bool { return keeper.IsStatingLimit(1000) }) {
			t.Fatal("the broker never told the log of the raise")
		}
		w.put(0, terms{limit: 200})
		w.run(20 * time.Millisecond)
		keeper.deafUntil = w.mono + time.Hour
		w.put(0, terms{limit: 1000})
		w.run(commitDelay)
		w.put(0, terms{limit: 200})
		w.stalledUntil = w.mono + 7*time.Second
		w.run(5500 * time.Millisecond)
		g.allows(200)
		clear(w.cut)
		w.killRegion("west")
		w.named("east/gate-0").spendAll(0)
	})
}

// The region spends its opening before each of two losses of power, and the log never hears that a broker knows of the lowering.
func TestARegionThatHasLostItsOpeningDoesNotLendItAgainUnheard(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		first := w.named("west/gate-0")
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		first.allows(12)
		w.run(15 * time.Second)
		w.put(0, terms{limit: 500})
		w.stalledUntil = w.mono + 7*time.Second
		w.run(5500 * time.Millisecond)
		first.allows(200)
		first.kill()
		w.named("west/keeper").kill()

		w.startKeeper("west/keeper")
		second := w.startGate("west/gate-1")
		w.run(10 * time.Second)
		second.calls(0, 100) // these are refused, and the other regions send units
		w.run(time.Second)
		w.startGate(first.name)
		if !w.runUntil(5*time.Second, func() bool { return w.record(0, day.At(w.now())).lost > 0 }) {
			t.Fatal("the first gate was never written off")
		}
		w.stalledUntil = w.mono + 3*time.Second
		w.run(50 * time.Millisecond)
		second.allows(200)
		second.kill()
		w.killRegion("west")
		w.startGate(second.name)
		w.run(8 * time.Second)
		w.named("east/gate-0").spendAll(0)
	})
}

// TestNoHistoryOfEditsAndRepeatedLossesOverspends has one region lose power again and again. Each time, it first spends
// all that it can while the log hears nothing from it, after edits that come quicker than its broker's commands.
func TestNoHistoryOfEditsAndRepeatedLossesOverspends(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
			a := &adversary{world: newWorld(t, seed, day, []int{3, 5, 5, 5}[seed%4], 1+int(seed/4%2)), tell: tell, down: map[string]bool{}}
			a.putPlan(1, terms{limit: 1000})
			a.join(0, 1)
			a.cut["north"] = a.IntN(2) == 0
			a.run(5 * time.Second)
			a.named("west/gate-0").allows(12)
			a.run(15 * time.Second)
			low := one[int64](a, 100, 200, 500)
			edit := func(limit int64) {
				a.say("limit %d", limit)
				one(a, func() { a.put(0, terms{limit: limit}) }, func() { a.putPlan(1, terms{limit: limit}); a.join(0, 1) })()
			}
			inWest := func() []*process {
				return slices.DeleteFunc(slices.Concat(a.gates, a.keepers), func(p *process) bool { return p.region != "west" })
			}
			spend := func(calls int) {
				for _, p := range inWest() {
					if p.IsGate() {
						a.say("%d calls at %s", calls, p.name)
						p.calls(0, calls)
					}
				}
			}
			for turn := range 1 + a.IntN(3) {
				if turn == 0 || a.IntN(3) == 0 {
					for range one(a, 0, 2, 6) {
						edit(one(a, low, low, 700, 1000, 1000))
						spend(one(a, 0, 1, 150))
						a.run(a.upTo(one(a, 40*time.Millisecond, 2*commitDelay)))
						if keeper := a.named("west/keeper"); keeper != nil && a.IntN(5) == 0 {
							a.say("no feed to %s", keeper.name)
							keeper.deafUntil = a.mono + time.Hour
						}
					}
					edit(low)
					a.stalledUntil = a.mono + 7*time.Second
					a.run(5200 * time.Millisecond)
				}
				a.stalledUntil = max(a.stalledUntil, a.mono+time.Second)
				a.run(50 * time.Millisecond)
				for range 3 {
					spend(int(low) / one(a, 3, 10))
					a.run(120 * time.Millisecond)
				}
				for _, p := range inWest() {
					if p.IsGate() && a.IntN(4) > 0 || !p.IsGate() && a.IntN(8) > 0 {
						a.kill(p)
					}
				}
				for _, name := range []string{"west/keeper", fmt.Sprint("west/gate-", 2+turn)} {
					delete(a.down, name)
					a.startNamed(name)
				}
				a.run(10 * time.Second)
				spend(one(a, 0, 100, 100))
				a.run(a.upTo(2 * time.Second))
				lost := a.record(0, day.At(a.now())).lost
				for len(a.down) > 0 {
					a.startOne()
				}
				a.runUntil(5*time.Second, func() bool { return a.record(0, day.At(a.now())).lost > lost })
			}
			a.calm()
			a.spendEverything()
			edit(1000)
			a.run(time.Second)
			a.spendEverything()
		})
	})
}

// loseAroundALowering plays a story in which the west loses power, and 1,000 is lowered to 500. The tenant must get so many calls in all,
// or in format 8 the other regions' part.
func loseAroundALowering(t *testing.T, least int64, story func(*world)) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		story(w)
		w.run(5 * time.Second)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(10 * time.Second)
		w.named("east/gate-0").spendAll(0)
		if got := w.record(0, day.At(w.now())).allowed; got < byFormat(w, 500*43/100, least) {
			t.Errorf("the tenant got %d calls in all, of a limit of 500\n%s", got, w.describe(0))
		}
	})
}

// heldByWest is the share of 1,000 that makeWestUsual leaves the west with.
const heldByWest = 431

func (w *world) makeWestUsual() {
	w.named("west/gate-0").allows(12)
	w.run(15 * time.Second)
}

func (w *world) killWest() {
	w.named("west/gate-0").kill()
	w.named("west/keeper").kill()
}

// This is the control of the three tests below.
func TestALossJustBeforeALoweringLeavesWhatTheRegionDidNotHold(t *testing.T) {
	loseAroundALowering(t, 500-heldByWest, func(w *world) {
		w.makeWestUsual()
		w.killWest()
		w.put(0, terms{limit: 500})
	})
}

func TestALossJustAfterAConfirmedLoweringLeavesTheOtherRegionsPart(t *testing.T) {
	loseAroundALowering(t, 500*43/100, func(w *world) {
		w.makeWestUsual()
		w.put(0, terms{limit: 500})
		w.runUntil(time.Second, func() bool {
			record := w.Ledger.Long()
			return byFormat(w, record.Account(1).Share(day.At(w.now()), 1).LentUnder == 500, record.Region(1).Settled != 0)
		})
		w.killWest()
	})
}

func TestALossWithASurvivingGateAndALoweringLeavesWhatTheRegionDidNotHold(t *testing.T) {
	loseAroundALowering(t, 500-heldByWest, func(w *world) {
		survivor := w.startGate("west/gate-1")
		w.makeWestUsual()
		w.killWest()
		w.run(10 * time.Second)
		w.put(0, terms{limit: 500})
		for range 5 {
			w.run(time.Second)
			survivor.allows(1)
		}
	})
}

func TestALossWithAGrantAndALoweringLeavesWhatTheRegionDidNotHold(t *testing.T) {
	loseAroundALowering(t, 500-heldByWest, func(w *world) {
		w.killRegion("west")
		w.reopen(0)
		w.run(time.Second)
		w.makeWestUsual()
		w.killWest()
		w.put(0, terms{limit: 500})
	})
}

// The first gate spends the region's opening unheard, and the survivor then dies with units that it was lent under the new limit.
func TestWhatASurvivorLostUnderALoweredLimitIsNotSpreadWithAnEarlierDoubt(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 1000})
		survivor := w.startGate("west/gate-1")
		w.run(time.Second)
		w.makeWestUsual()
		w.put(0, terms{limit: 500})
		w.stalledUntil = w.mono + 7*time.Second
		w.run(5500 * time.Millisecond)
		w.named("west/gate-0").allows(200)
		w.killWest()
		w.startKeeper("west/keeper")
		w.run(10 * time.Second)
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
	})
}

// TestNoHistoryOfDoubtsAndGrantsOverspendsALoweredLimit has a region's gates die one by one, with or without their broker, just after
// they have spent all that they can. The survivors are lent units while the earlier losses are in doubt, and an operator may make up for those.
func TestNoHistoryOfDoubtsAndGrantsOverspendsALoweredLimit(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
			a := &adversary{world: newWorld(t, seed, day, []int{3, 5, 5}[seed%3], 1), tell: tell, down: map[string]bool{}}
			a.judgesGrants = true
			a.put(0, terms{limit: 1000})
			for _, region := range regionNames[:3] {
				if seed%2 == 1 && a.IntN(2) == 0 {
					a.world.killRegion(region)
					a.reopen(0)
				}
			}
			for i := range 3 {
				a.startGate(fmt.Sprint("west/gate-", i+1))
			}
			a.cut["north"] = a.IntN(4) == 0
			a.run(5 * time.Second)
			a.makeWestUsual()
			low := one[int64](a, 200, 500, 500)
			edit := func(limit int64) {
				a.say("limit %d", limit)
				a.put(0, terms{limit: limit})
			}
			for turn := range 2 + a.IntN(3) {
				if turn == 0 && a.IntN(4) > 0 || a.IntN(5) == 0 {
					edit(one(a, low, low, low, low, 1000))
					a.stalledUntil = a.mono + one(a, 0, 7*time.Second, 7*time.Second)
					a.run(5200 * time.Millisecond)
				}
				west := slices.DeleteFunc(slices.Clone(a.gates), func(g *process) bool { return g.region != "west" })
				g, calls := one(a, west...), int(low)/one(a, 3, 5, 25)
				a.say("%d calls at %s, a few times", calls, g.name)
				for range a.IntN(3) {
					g.calls(0, calls)
					a.run(one(a, 120*time.Millisecond, 700*time.Millisecond))
				}
				g.calls(0, calls)
				a.run(nearDelay * 5 / 2)
				one(a, a.kill, a.kill, a.pause)(g)
				if keeper := a.named("west/keeper"); keeper != nil && (turn == 0 || a.IntN(3) == 0) {
					keeper.kill()
					a.run(a.upTo(2 * time.Second))
					a.startKeeper(keeper.name)
				}
				a.run(one(a, a.upTo(3*time.Second), 8*time.Second))
				one(a, a.startOne, a.reload, func() {}, func() {
					if seed%2 == 1 {
						a.say("reopened")
						a.reopen(0)
					}
				})()
			}
			a.calm()
			a.spendEverything()
			edit(1000)
			a.run(time.Second)
			a.spendEverything()
		})
	})
}

func TestARaiseWhileARegionIsDownCanBeSpentInFull(t *testing.T) {
	for name, raise := range map[string]func(*world){
		"its own limit": func(w *world) { w.put(0, terms{limit: 1000}) },
		"its plan":      func(w *world) { w.putPlan(1, terms{limit: 1000}) },
		"another plan":  func(w *world) { w.putPlan(2, terms{limit: 1000}); w.join(0, 2) },
		"twice":         func(w *world) { w.put(0, terms{limit: 500}); w.run(time.Second); w.put(0, terms{limit: 1000}) },
		"its plan, and then its own": func(w *world) {
			w.putPlan(1, terms{limit: 500})
			w.run(time.Second)
			w.put(0, terms{limit: 1000})
		},
		"its plan, which it then leaves": func(w *world) {
			w.putPlan(1, terms{limit: 1000})
			w.put(0, terms{limit: 1000})
		},
		"its plan twice": func(w *world) {
			w.putPlan(1, terms{limit: 500})
			w.run(time.Second)
			w.putPlan(1, terms{limit: 1000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEachFormat(t, func(t *testing.T, w *world) {
				w.putPlan(1, terms{limit: 100})
				w.join(0, 1)
				w.run(5 * time.Second)
				w.killWest()
				w.run(10 * time.Second)
				raise(w)
				w.reload()
				w.run(5 * time.Second)
				w.startKeeper("west/keeper")
				w.startGate("west/gate-0")
				w.run(10 * time.Second)
				w.named("east/gate-0").spends(980)
			})
		})
	}
}

// TestNoHistoryOfRaisesInASilentRegionOverspends has a region go on hearing the log, which no longer hears it. It spends all
// that it can among edits and moves between plans, and then loses power.
func TestNoHistoryOfRaisesInASilentRegionOverspends(t *testing.T) {
	playInEachFormat(t, max(*histories/6, 1), []int{2, 5}, func(a *adversary, mayFinish func()) {
		edit := func() {
			mayFinish()
			limit, plan := terms{limit: one[int64](a, 100, 100, 300, 600, 1000)}, 1+a.Uint32N(plans)
			one(a, func() { a.say("limit %d", limit.limit); a.put(0, limit) },
				func() { a.say("plan %d: %d", plan, limit.limit); a.putPlan(plan, limit) },
				func() { a.say("joins plan %d", plan); a.join(0, plan) })()
		}
		for plan := range uint32(plans) {
			a.putPlan(plan+1, terms{limit: one[int64](a, 100, 100, 300)})
			a.join(1+int(plan), plan+1)
		}
		a.join(0, 1)
		spend := func() {
			if g := a.named("west/gate-0"); g != nil {
				a.say("the west allows %d", g.allows(200))
			}
		}
		for range 1 + a.IntN(2) {
			one(a, edit, a.wait)()
			a.run(time.Second)
			a.say("the log no longer hears the west")
			a.unheard = "west"
			for range a.IntN(5) {
				a.run(one(a, time.Second, 6*time.Second))
				edit()
				a.run(100 * time.Millisecond)
				spend()
			}
			a.say("the west loses power")
			a.killWest()
			a.unheard = ""
			for range a.IntN(4) {
				one(a, edit, edit, a.wait, a.reload)()
			}
			a.startKeeper("west/keeper")
			a.startGate("west/gate-0")
			for range a.IntN(4) {
				a.run(a.upTo(time.Second))
				edit()
			}
			one(a, spend, a.wait)()
		}
		a.calm()
		a.gates[0].spendAll(0)
		a.put(0, terms{limit: 1000})
		a.run(time.Second)
		a.gates[0].spendAll(0)
	})
}

// The plan had 100 when the west lost power, and the tenant had 500.
func TestAPlansRaiseDoesNotHideWhatATenantSpentBeforeItJoined(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.putPlan(1, terms{limit: 100})
		w.join(1, 1)
		w.put(0, terms{limit: 500})
		w.run(time.Second)
		w.stalledUntil = w.mono + time.Second // so that the west is sent no more
		w.named("west/gate-0").allows(100)
		w.killWest()
		w.run(10 * time.Second)
		w.putPlan(1, terms{limit: 500})
		w.join(0, 1)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(10 * time.Second)
		w.named("east/gate-0").spendAll(0)
	})
}

// The region's broker may have heard of the raise, but the log has not heard that it lends it.
func TestARaiseJustAfterARegionHasLostPowerCanBeSpentInFull(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 100})
	w.run(5 * time.Second)
	w.killWest()
	w.run(time.Second)
	w.put(0, terms{limit: 1000})
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(10 * time.Second)
	w.named("east/gate-0").spends(980)
}

// The raise comes long after the loss. The region's next broker is replaced at any point of recording its doubt.
func TestARaiseCanBeSpentInFullThoughTheRegionFailsAgainAsItReturns(t *testing.T) {
	for life := 100 * time.Millisecond; life <= 3*time.Second; life += 100 * time.Millisecond {
		w := newWorld(t, 1, day, 5, 1)
		w.put(0, terms{limit: 100})
		w.run(5 * time.Second)
		w.killWest()
		w.run(10 * time.Second)
		w.put(0, terms{limit: 1000})
		w.run(5 * time.Second)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(life)
		t.Logf("the keeper is killed again after %v", life)
		w.named("west/keeper").kill()
		w.run(time.Second)
		w.startKeeper("west/keeper")
		w.run(10 * time.Second)
		w.named("east/gate-0").spends(980)
	}
}

func TestARaiseWhileASecondRegionIsDownCanBeSpentInFull(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 100})
		w.run(5 * time.Second)
		for i, region := range []string{"west", "north"} {
			w.named(region + "/gate-0").kill()
			w.named(region + "/keeper").kill()
			w.run(10 * time.Second)
			w.put(0, terms{limit: []int64{200, 1000}[i]})
		}
		for _, region := range []string{"west", "north"} {
			w.startKeeper(region + "/keeper")
			w.startGate(region + "/gate-0")
		}
		w.run(10 * time.Second)
		if w.inFormat8 { // the north loses its part of the first raise too, though it never lent that
			w.named("east/gate-0").spends(940)
		} else {
			w.named("east/gate-0").spends(960)
		}
	})
}

// The plan had 100 when it was raised, and the tenant had had 1,000 before it joined.
func TestAPlansRaiseDoesNotHideWhatATenantSpentUnderItsOwnHigherLimit(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		inEachFormat(t, func(t *testing.T, w *world) {
			w.putPlan(1, terms{limit: 100})
			w.put(0, terms{limit: 1000})
			w.run(time.Second)
			w.named("west/gate-0").allows(200)
			w.killWest()
			w.join(0, 1)
			w.run(10 * time.Second)
			if w.putPlan(1, terms{limit: 1000}); leaves {
				w.put(0, terms{limit: 1000})
			}
			w.startKeeper("west/keeper")
			w.startGate("west/gate-0")
			w.run(10 * time.Second)
			w.named("east/gate-0").spendAll(0)
		})
	}
}

// TestNoHistoryOfRaisesInOverlappingOutagesOverspends has several regions fall silent in turn, spend all that they can, and lose power.
// They return in any order, among edits and moves between plans.
func TestNoHistoryOfRaisesInOverlappingOutagesOverspends(t *testing.T) {
	playInEachFormat(t, max(*histories/10, 1), []int{3, 5}, func(a *adversary, mayFinish func()) {
		edit := func() {
			mayFinish()
			limit, plan := terms{limit: one[int64](a, 100, 100, 300, 600, 1000)}, 1+a.Uint32N(plans)
			editPlan := func() { a.say("plan %d: %d", plan, limit.limit); a.putPlan(plan, limit) }
			join := func() { a.say("joins plan %d", plan); a.join(0, plan) }
			one(a, editPlan, editPlan, join, join, func() { a.say("limit %d", limit.limit); a.put(0, limit) })()
		}
		for plan := range uint32(plans) {
			a.putPlan(plan+1, terms{limit: 100})
			a.join(1+int(plan), plan+1)
		}
		a.join(0, 1)
		for range 2 + a.IntN(3) {
			region := one(a, regionNames[1:3]...)
			for _, name := range []string{region + "/keeper", region + "/gate-0"} {
				delete(a.down, name)
				a.startNamed(name)
			}
			a.run(one(a, a.upTo(2*time.Second), 4*time.Second))
			a.say("the log no longer hears the %s", region)
			a.unheard = region
			for range a.IntN(5) {
				a.run(one(a, 0, time.Second, 6*time.Second))
				edit()
				a.run(100 * time.Millisecond)
				a.say("it allows %d", a.named(region+"/gate-0").allows(200))
			}
			a.kill(a.named(region + "/gate-0"))
			a.kill(a.named(region + "/keeper"))
			a.unheard = ""
			for range a.IntN(5) {
				one(a, edit, edit, edit, a.wait, a.wait, a.reload)()
			}
		}
		a.calm()
		a.gates[0].spendAll(0)
		a.put(0, terms{limit: a.highest(0, 0)})
		a.run(time.Second)
		a.gates[0].spendAll(0)
	})
}
