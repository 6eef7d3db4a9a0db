package gate

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
)

func TestUsageHasACallsCost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		c := callWith(0, 0)
		c.Cost = 7
		b.Decide(c, new(Answer))
		var got usage.Counts
		host{b.Gate}.Meters().Drain(b.Now(), func(_ usage.Hour, _ string, t *usage.Tally) { got.Add(t.Counts()) })
		if got != (usage.Counts{Allowed: 1, Extra: 6}) {
			t.Errorf("the call counts as %+v", got)
		}
	})
}

// An edit reaches the table before the policy. One that only adds costFromCall takes the account's cost down to 1.
func TestACallPaysItsVersionsCostThoughTheAccountHasALowerOne(t *testing.T) {
	withEmptyShare(t, 0, func(b bench) {
		limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100_000, WindowSeconds: 10, Cost: 100_001}
		b.must(b.update(&nodev1.Update{Version: 12, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}}}))
		var a Answer
		if b.Decide(callWith(0, 0), &a); a.Reason != policy.LimitReached {
			t.Errorf("a call that costs more than the limit got %v", a.Reason)
		}
	})
}
