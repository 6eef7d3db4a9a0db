package gate

import (
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// The client stays with the front. The owner pays for its first calls and then pauses, so the other gate pays for the last.
func TestRateLimitDoesNotRiseAtAFrontWhoseGatePauses(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, pauses bool) {
		if pauses && knownbug.Shows(t, "UD7", "RateLimit rose") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			r := newRegion(t, new(tollgatev1.Limit))
			r.owner.gain(100)
			r.second.gain(100)
			remaining := func() uint64 {
				for range 5 { // a call that meets the pause gets 503
					a := new(Answer)
					if r.front.Decide(callWith(0, 0), a); a.Reason == policy.Allowed {
						return uint64(a.Windows[0].Remaining)
					}
				}
				t.Fatal("no call is allowed")
				return 0
			}
			for range 20 {
				remaining()
			}
			before := remaining()
			if pauses {
				r.stalls <- 10 * hop.Timeout
			}
			if after := remaining(); after >= before {
				t.Errorf("RateLimit rose from %d to %d", before, after)
			}
			time.Sleep(10 * hop.Timeout)
		})
	})
}
