package gate

import (
	"testing"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Version 11 allows 100 calls, and they are spent. The table takes a raise before the policy does.
func TestAnAllowNamesAVersionWhoseLimitHasRoom(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, raised bool) {
		inVirtualTime(t, func(b bench) {
			inTable := int64(100)
			if raised {
				inTable = 200
			}
			b.quota.Table().Grant(1, b.withDailyLimit(inTable), grant.Answer{Epoch: 1, Limit: inTable, Units: inTable})
			for range 100 {
				b.callTaking(policy.Allowed, 0, 0)
			}
			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason == policy.Allowed {
				b.Errorf("call 101 of 100 was allowed at version %d", a.Version)
			}
		})
	})
}
