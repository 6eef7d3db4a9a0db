package admin

import (
	"testing"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// The ledger gives a bucket of about one call more room, and a higher cost. Neither is the operator's business.
func TestABucketIsDescribedAsItWasPut(t *testing.T) {
	for _, l := range []*v1.Limit{
		{Limit: 1, WindowSeconds: 2, Burst: 1},
		{Limit: 2, WindowSeconds: 3, Burst: 2},
		{Limit: 10, WindowSeconds: 1, Burst: 21, Cost: 11},
		{Limit: 10, WindowSeconds: 60, Burst: 20},
	} {
		terms, cost := account.TermsOf(l), int64(max(l.Cost, 1))
		a := &store.LimitAccount{Put: l}
		a.Limit, a.Cost, a.Bucket = terms.Limit, terms.Cost, terms.Bucket
		describe := func(held int64) *v1.QuotaWindow {
			return describeBucket(&v1.QuotaWindow{Limit: a.Limit, Spent: 3 * a.Cost}, a, held)
		}
		if w := describe(a.Bucket.Burst); w.Limit != int64(l.Limit) || w.Burst != int64(l.Burst) || w.InBucket > w.Burst || w.Spent != 3*cost {
			t.Errorf("%v, full after three calls, is shown as %v", l, w)
		}
		if !isSpent(describe(a.Cost-1), cost) || isSpent(describe(a.Cost), cost) {
			t.Errorf("%v: Explain and a gate disagree on whether it has a call left", l)
		}
	}
}
