package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/tuning"
)

func TestTheFirstReviewsOfAColdStartDoNotSetItBack(t *testing.T) {
	const oneIn, span, reviewsAt = 40, 3 * time.Second, firstCallAt + tuning.ReviewEvery
	params := forSample(tuning.Default, oneIn)
	tenants, _ := plans(oneIn, home)
	refusedFrom := func(from time.Duration) float64 {
		r := play(tenants, 2, &params, from, from+span)
		return r.central - r.allowed
	}
	if before, after := refusedFrom(reviewsAt-span), refusedFrom(reviewsAt); after > before {
		t.Errorf("%.0f calls were refused in the %v before the reviews, and %.0f after them", before, span, after)
	}
}
