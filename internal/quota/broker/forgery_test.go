package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAStolenGateKeyCannotCallADaySpent(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, forged bool) {
		if forged && knownbug.Shows(t, "S29", "limit_reached, with 0 of 100 units spent") {
			return
		}
		w := newWorld(t, 1, day, 2, 2)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		if thief := w.named("east/gate-1"); forged {
			w.forge(thief, thief.Spender().Number(), 100)
		}
		w.run(5 * time.Second)
		w.named("west/gate-0").spends(100)
	})
}
