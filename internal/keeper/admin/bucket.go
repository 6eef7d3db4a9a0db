package admin

import (
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// describeBucket converts the description of a token bucket to the operator's units. The ledger
// counts a bucket in finer ones, so that each second's refill is a whole number.
func describeBucket(w *v1.QuotaWindow, bucket ledger.Bucket, held int64) *v1.QuotaWindow {
	unit := bucket.Unit()
	w.Limit = w.Limit / (unit / int64(bucket.Seconds))
	w.WindowSeconds = bucket.Seconds
	w.Burst = bucket.Burst / unit
	w.InBucket = held / unit
	w.Spent = w.Spent / unit
	for _, share := range w.Shares {
		share.Share = share.Share / unit
		share.Spent = share.Spent / unit
	}
	return w
}
