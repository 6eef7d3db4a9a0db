package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// raised returns a world in which the west had spent nothing of its 20 units, when the log stopped hearing it and the limit became 1,000.
func raised(t *testing.T, raise func(*world)) *world {
	w := newWorld(t, 1, day, 5, 1)
	w.putPlan(1, terms{limit: 100})
	w.join(0, 1)
	w.run(5 * time.Second)
	w.unheard = "west"
	raise(w)
	w.run(100 * time.Millisecond)
	return w
}

var raises = map[string]func(*world){
	"its own limit": func(w *world) { w.put(0, terms{limit: 1000}) },
	"its plan":      func(w *world) { w.putPlan(1, terms{limit: 1000}) },
	"another plan":  func(w *world) { w.putPlan(2, terms{limit: 1000}); w.join(0, 2) },
}

func TestARegionLendsARaiseOnlyOnceTheLogHasItsWord(t *testing.T) {
	for name, raise := range raises {
		t.Run(name, func(t *testing.T) {
			w := raised(t, raise)
			west := w.named("west/gate-0")
			if got := west.allows(200); got != 20 {
				t.Errorf("the west allowed %d calls while the log could not hear it, and its share was 20 before the raise", got)
			}
			w.unheard = ""
			west.spends(980)
		})
	}
}

func TestARaiseThatARegionHasLentDiesWithIt(t *testing.T) {
	for name, raise := range raises {
		t.Run(name, func(t *testing.T) {
			w := raised(t, raise)
			w.unheard = ""
			west := w.named("west/gate-0")
			west.allows(15)
			w.run(time.Second)
			w.unheard = "west"
			if got := west.allows(150); got != 150 {
				t.Errorf("a second after the west began to run low, it allowed %d calls of 150", got)
			}
			w.killWest()
			w.unheard = ""
			w.startKeeper("west/keeper")
			w.startGate("west/gate-0")
			w.run(10 * time.Second)
			w.named("east/gate-0").spendAll(0)
		})
	}
}

func TestAPlansRaiseWritesNoShareOfATenantThatIsIdle(t *testing.T) {
	w := raised(t, raises["its plan"])
	w.unheard = ""
	w.run(10 * time.Second)
	if w.Ledger.Long().Account(1).InUse(day.At(w.now())) {
		t.Errorf("the log has rows for the window:\n%s", w.describe(0))
	}
}

// The reopening takes the west's share under the new limit, which is more than it has under its cap.
func TestAReopeningAfterARaiseDoesNotHideWhatASilentRegionSpent(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.judgesGrants = true
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.named("west/gate-0").allows(9)
	w.run(6 * time.Second)
	w.unheard = "west"
	w.named("west/gate-0").allows(11)
	w.killWest()
	w.unheard = ""
	w.put(0, terms{limit: 1000})
	w.run(10 * time.Second)
	w.reopen(0)
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(10 * time.Second)
	window := day.At(w.now())
	if s := w.Ledger.Long().Account(1).Share(window, 1); s.Used < 9 {
		t.Errorf("the west's closed gates are recorded to have used %d, and were known to have spent 9", s.Used)
	}
	w.named("east/gate-0").spendAll(0)
}

// TestNoHistoryOfRaisesAmidLossesOverspends has a region lend, give and lose units on either side of its word, and near a window's edge.
func TestNoHistoryOfRaisesAmidLossesOverspends(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 1+int(seed/3%2)), tell: tell, down: map[string]bool{}}
		a.judgesGrants = true
		for plan := range uint32(plans) {
			a.putPlan(plan+1, terms{limit: 100})
			a.join(1+int(plan), plan+1)
		}
		a.join(0, 1)
		if seed/6%3 == 0 {
			a.leap(day.At(a.now()).End.Add(-long.NearEdge - a.upTo(20*time.Second)))
		}
		edit := func() {
			limit, plan := terms{limit: one[int64](a, 50, 100, 300, 600, 1000, 1000)}, 1+a.Uint32N(plans)
			one(a, func() { a.say("limit %d", limit.limit); a.put(0, limit) },
				func() { a.say("plan %d: %d", plan, limit.limit); a.putPlan(plan, limit) },
				func() { a.say("joins plan %d", plan); a.join(0, plan) })()
		}
		spend := func() {
			g := a.gate()
			a.say("%s allows %d", g.name, g.allows(one(a, 5, 30, 200)))
		}
		muffle := func() {
			a.unheard = one(a, "", "west", "east")
			a.say("the log does not hear %q", a.unheard)
		}
		reopen := func() { a.say("reopened"); a.reopen(0) }
		moves := []func(){edit, edit, edit, spend, spend, spend, muffle, a.killRegion, a.startOne, a.startOne, a.startOne, a.wait}
		for _, kind := range [][]func(){{a.killKeeper, a.killGate}, {reopen}, {a.pauseGate, a.pauseKeeper}, {a.reload, a.deafen}} {
			if a.IntN(2) == 0 {
				moves = append(moves, kind...)
			}
		}
		for range movesInHistory / 2 {
			one(a, moves...)()
			a.run(a.upTo(one(a, 50*time.Millisecond, 3*time.Second)))
		}
		a.unheard = ""
		a.calm()
		a.put(0, terms{limit: 1000})
		a.run(time.Second)
		a.spendEverything()
	})
}

// The west's broker hears of the raise, though the log has long heard nothing from it.
func TestARegionThatIsPastItsHorizonLendsNoneOfARaise(t *testing.T) {
	inEachFormat(t, func(t *testing.T, w *world) {
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.unheard = "west"
		w.run(20 * time.Second)
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.named("west/gate-0").allows(200)
		w.unheard = ""
		w.killRegion("west")
		w.named("east/gate-0").spendAll(0)
	})
}
