package gate

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The first end is saved at version 11, and its caller is told so. In the control the second keeps its keeper.
func TestASecondEndIsRefusedThoughItIsSentTwice(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, losesItsKeeper bool) {
		if losesItsKeeper && knownbug.Shows(t, "TW3", "both ends succeeded") {
			return
		}
		inVirtualTime(t, func(b bench) {
			id, answers := policy.NewSessionSecret().ID(), make(sessionsTo, 1)
			end := func() *sessionBatch {
				s := &SessionChange{End: true}
				s.Answer.Reason, s.Answer.SessionID = policy.Allowed, id
				b.sessions.add(s, answers)
				return b.sessions.take()
			}
			first, second := end(), end()
			b.must(b.update(&nodev1.Update{Version: 11, Ended: id[:]}))
			b.takeSessionResult(first, &nodev1.SessionResult{Version: 11})
			if reason := (<-answers).Answer.Reason; reason != policy.Allowed {
				b.Fatalf("the first end got %q", reason)
			}
			if losesItsKeeper {
				b.sendAgain([]*sessionBatch{second})
				second = b.sessions.take()
			}
			b.must(b.update(&nodev1.Update{Version: 12}))
			b.takeSessionResult(second, &nodev1.SessionResult{Version: 12})
			if (<-answers).Answer.Reason == policy.Allowed {
				b.Error("both ends succeeded")
			}
		})
	})
}
