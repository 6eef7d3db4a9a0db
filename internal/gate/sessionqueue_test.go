package gate

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestNoCallIsDecidedBelowTheVersionOfASessionsAnswer(t *testing.T) {
	for _, fed := range []bool{true, false} {
		inVirtualTime(t, func(b bench) {
			answers, began := make(sessionsTo, 1), time.Now()
			b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers)
			b.takeSessionResult(b.sessions.take(), &nodev1.SessionResult{Version: 11})
			if fed {
				time.Sleep(time.Second)
				b.must(b.update(&nodev1.Update{Version: 11}))
			}
			if a := &(<-answers).Answer; a.Reason != policy.Allowed || a.Version != 11 {
				b.Fatalf("the session got %q at version %d", a.Reason, a.Version)
			}
			if !fed {
				b.want(callWith(0, 0), batch.Stale, 0)
			} else if b.want(callWith(0, 0), batch.Allowed, 11); time.Since(began) > time.Second {
				b.Errorf("the answer took %v, and its version a second", time.Since(began))
			}
		})
	}
}
