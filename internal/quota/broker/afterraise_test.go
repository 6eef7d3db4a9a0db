package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are the tutorial's steps. In the control the log is near, as it is there. Otherwise it takes longer than a call may wait.
func TestTheFirstCallAfterARaisePasses(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, logIsFar bool) {
		if logIsFar && knownbug.Shows(t, "EV17", "the call after the raise was refused") {
			return
		}
		w := newWorld(t, 1, account.Month, 1, 1)
		if !logIsFar {
			w.commitsIn = 10 * time.Millisecond
		}
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		g := w.gates[0]
		g.spends(100)
		w.put(0, terms{limit: 1000})
		w.runUntil(time.Second, func() bool { return g.policy() == w.policy() })
		if g.allows(1) != 1 {
			t.Error("the call after the raise was refused")
		}
	})
}
