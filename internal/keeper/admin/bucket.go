package admin

import (
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// describeBucket converts the description of a token bucket to the operator's units. The ledger
// counts a bucket in finer ones, so that each second's refill is a whole number.
func describeBucket(w *v1.QuotaWindow, a *store.LimitAccount, held int64) *v1.QuotaWindow {
	bucket := a.Bucket
	unit := bucket.Unit()
	w.Limit = w.Limit / (unit / int64(bucket.Seconds))
	w.WindowSeconds = bucket.Seconds
	w.Burst = bucket.Burst / unit
	w.InBucket = held / unit
	if cost := int64(max(a.Put.GetCost(), 1)); a.Cost > cost*unit { // a bucket of about one call has more room, and each call pays for that
		w.Burst = int64(a.Put.GetBurst())
		w.InBucket = min(int64(float64(held)/float64(a.Cost)*float64(cost)), w.Burst)
		unit = a.Cost / cost
	}
	w.Spent = w.Spent / unit
	for _, share := range w.Shares {
		share.Share = share.Share / unit
		share.Spent = share.Spent / unit
	}
	return w
}
