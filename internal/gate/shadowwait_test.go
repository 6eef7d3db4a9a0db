package gate

import (
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// No gate has a lease to count the shadow, and the log takes 300 ms to commit. In the control a gate counts it.
func TestAShadowsCallWaitsForNoOtherRegion(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, noGate bool) {
		if noGate && knownbug.Shows(t, "UD4", "waited for the log") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: true})
			if noGate {
				time.Sleep(2 * time.Second) // so that every lease runs out
				r.front.prove(1, 11, 0)
			}
			const commit = 300 * time.Millisecond
			a, began, took := new(Answer), time.Now(), make(chan time.Duration, 1)
			go func() {
				r.front.Decide(callWith(0, 0), a)
				took <- time.Since(began)
			}()
			if time.Sleep(commit); noGate && len(took) == 0 {
				r.note(r.front)
			}
			if d := <-took; a.Reason != policy.Allowed {
				t.Errorf("a shadow got the call %q", a.Reason)
			} else if d >= commit {
				t.Errorf("the call waited for the log, and took %v", d)
			}
		})
	})
}
