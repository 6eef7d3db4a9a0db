package gate

import (
	"testing"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Version 11 allows 100 calls. The table has a raise to 200 that the policy has yet to take, and is lent the 100 that it adds.
// The first 100 were spent at other gates, which have yet to say so. In the control they have.
func TestAnAllowNamesNoVersionWhoseLimitWasSpentElsewhere(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, untold bool) {
		if untold && knownbug.Shows(t, "C20", "call 101 of 100 was allowed at version 11") {
			return
		}
		inVirtualTime(t, func(b bench) {
			loan := grant.Answer{Epoch: 1, Limit: 200, Units: 100}
			if !untold {
				loan.Elsewhere = 100
			}
			b.quota.Table().Grant(1, b.withDailyLimit(200), loan)
			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason == policy.Allowed {
				b.Errorf("call 101 of 100 was allowed at version %d", a.Version)
			}
		})
	})
}
