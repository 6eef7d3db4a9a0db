package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are the tutorial's steps. There the log is near. A far one takes longer than a call may wait.
// The only region never asks for units, so the log has yet to hear that it has run out.
func TestTheFirstCallAfterARaisePasses(t *testing.T) {
	play := func(t *testing.T, logIsFar bool, pause time.Duration) {
		w := newWorld(t, 1, account.Month, 1, 1)
		if !logIsFar {
			w.commitsIn = 10 * time.Millisecond
		}
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		g := w.gates[0]
		g.spends(100)
		w.put(0, terms{limit: 1000})
		if w.runUntil(time.Second, func() bool { return g.policy() == w.policy() }); pause > 0 {
			w.run(pause)
		}
		if g.allows(1) != 1 {
			t.Error("the call after the raise was refused")
		}
	}
	t.Run("a near log", func(t *testing.T) { play(t, false, 0) })
	t.Run("a far log and a slow reader", func(t *testing.T) { play(t, true, 2*time.Second) })
	t.Run("a far log", func(t *testing.T) {
		if knownbug.Shows(t, "EV17", "the call after the raise was refused") {
			return
		}
		play(t, true, 0)
	})
}

func TestTheFirstCallAfterARaisePassesInEveryRegion(t *testing.T) {
	for name, raise := range map[string]func(*world){
		"its own limit": func(w *world) { w.put(0, terms{limit: 1000}) },
		"its plan":      func(w *world) { w.putPlan(1, terms{limit: 1000}) },
		"another plan":  func(w *world) { w.join(0, 2) },
	} {
		w := newWorld(t, 1, account.Month, 5, 1)
		w.putPlan(1, terms{limit: 100})
		w.putPlan(2, terms{limit: 1000})
		w.join(0, 1)
		w.run(time.Second)
		w.gates[0].spends(100)
		raise(w)
		for _, g := range w.gates {
			if w.runUntil(time.Second, func() bool { return g.policy() == w.policy() }); g.allows(1) != 1 {
				t.Errorf("%s: %s refused the call after the raise", name, g.name)
			}
		}
	}
}
