package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are the tutorial's steps. There the log is near. A far one takes longer than a call may wait.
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
