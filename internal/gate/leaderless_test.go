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

// The gate that counts the shadow has lost its lease. In the control the log takes the front's notice.
func TestAShadowRefusesNoCallThoughTheLogHasNoLeader(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, leaderless bool) {
		if leaderless && knownbug.Shows(t, "TK4", "a shadow got the call .quota_unavailable") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: true, Per: "key", Scope: "region"})
			time.Sleep(2 * time.Second) // so that every lease runs out
			r.front.prove(1, 11, 0)
			a, decided := new(Answer), make(chan struct{})
			go func() {
				defer close(decided)
				r.front.Decide(callWith(0, 0), a)
			}()
			if time.Sleep(3 * hop.Timeout); !leaderless {
				r.note(r.front)
			}
			if <-decided; a.Reason != policy.Allowed {
				t.Errorf("a shadow got the call %q", a.Reason)
			}
		})
	})
}
