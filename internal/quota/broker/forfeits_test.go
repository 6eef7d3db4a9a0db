package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Each of these tests shows what a fault costs a tenant that had spent nothing at the gates that it hit.

func TestATenantKeepsItsDayThoughItsHomeLosesPower(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, losesPower bool) {
		if losesPower && knownbug.Shows(t, "dead-regions-share", "allowed 120 more calls, and not 1000") {
			return
		}
		w := newWorld(t, 1, day, 5, 1)
		w.declare(0, "west")
		w.put(0, terms{limit: 1000})
		if w.run(time.Second); losesPower {
			w.killRegion("west")
		}
		w.gates[0].spends(1000)
	})
}

// The west's share is 200 of the old limit, and 40 of the new. In the control the lowering comes first.
func TestALossShrinksWithALoweredLimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, diesFirst bool) {
		if diesFirst && knownbug.Shows(t, "lowered-after-a-death", "allowed 0 more calls, and not 160") {
			return
		}
		w := newWorld(t, 1, day, 5, 1)
		w.put(0, terms{limit: 1000})
		if w.run(time.Second); diesFirst {
			w.killRegion("west")
		}
		w.put(0, terms{limit: 200})
		if w.run(6 * time.Second); !diesFirst {
			w.killRegion("west")
		}
		w.gates[0].spends(160)
	})
}

func TestADeadGatesSeatDoesNotTakeALoweredLimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, killed bool) {
		w := newWorld(t, 1, account.Month, 5, 2)
		w.put(0, terms{limit: 1_000_000})
		w.run(time.Second)
		allowed := w.gates[0].allows(1)
		if w.run(5 * time.Second); killed { // every gate has taken a seat
			w.named("west/gate-0").kill()
		}
		w.put(0, terms{limit: 400})
		w.run(10 * time.Second)
		if allowed += w.gates[0].spendAll(0); allowed < 400*97/100 {
			t.Errorf("only %d of 400 calls were allowed", allowed)
		}
	})
}

func TestARegionKeepsItsShareThoughAGateIsSilentAsItsKeeperDies(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, keeperDies bool) {
		if keeperDies && knownbug.Shows(t, "W18", "the window is at 500, and not 1000") {
			return
		}
		w := newWorld(t, 1, day, 2, 2)
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		w.named("west/gate-0").vanish()
		if keeperDies {
			w.named("west/keeper").kill()
			w.startKeeper("west/keeper")
		}
		w.run(11 * time.Minute)
		w.spendInTheEast(t, 1000)
	})
}

// enforcedAfter returns a story in which an unused shadow is enforced. The fault comes before that, if it is triggered.
func enforcedAfter(id string, fault func(*world)) func(*testing.T, bool) {
	return func(t *testing.T, triggered bool) {
		if triggered && knownbug.Shows(t, id, "the window is at 0, and not") {
			return
		}
		w := newWorld(t, 1, day, 5, 1)
		w.put(0, terms{limit: 1000, shadow: true})
		if w.run(time.Second); triggered {
			fault(w)
		}
		w.run(10 * time.Second)
		w.put(0, terms{limit: 1000})
		w.run(5 * time.Second)
		w.callInTheEast()
		if got := w.record(0, day.At(w.now())).allowed; got < 800 {
			t.Errorf("the window is at %d, and not at the 800 of the other regions\n%s", got, w.describe(0))
		}
	}
}

func TestAnEnforcedShadowLendsThoughAnIdleGateHasDied(t *testing.T) {
	knownbug.WithControl(t, enforcedAfter("enforced-after-a-death", func(w *world) {
		w.named("west/gate-0").kill()
		w.startGate("west/gate-0")
	}))
}

func TestAnEnforcedShadowLendsThoughAGateStoppedAsItStarted(t *testing.T) {
	knownbug.WithControl(t, enforcedAfter("enforced-lends-nothing", func(w *world) {
		g := w.startUnaware("west/gate-1")
		w.runUntil(time.Second, g.isListed)
		g.Leave()
		g.end()
	}))
}
