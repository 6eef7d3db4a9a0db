package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are the tutorial's steps. In the control, the reader takes two seconds over them.
func TestTheFirstCallAfterARaisePasses(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, atOnce bool) {
		if atOnce && knownbug.Shows(t, "EV17", "the call after the raise was refused") {
			return
		}
		w := newWorld(t, 1, account.Month, 1, 1)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		g := w.gates[0]
		g.spends(100)
		w.put(0, terms{limit: 1000})
		if w.runUntil(time.Second, func() bool { return g.policy() == w.policy() }); !atOnce {
			w.run(2 * time.Second)
		}
		if g.allows(1) != 1 {
			t.Error("the call after the raise was refused")
		}
	})
}
