package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// See journal/decisions/own-costs.md, "Retries starved a bucket".
func TestACallThatCostsNearlyAWholeBurstPassesInTheEnd(t *testing.T) {
	if knownbug.Shows(t, "own-costs", "no call of 295 was paid") {
		return
	}
	p := product{100, 1, 300}
	for _, cost := range []float64{255, 285, 295} {
		m := worldFor(p, 2).newcomer(p)
		for m.try(1, cost) != grant.Paid {
			if m.runTo(m.now + time.Second - *costRetry); m.now > 2*time.Minute {
				t.Errorf("in two minutes, no call of %v was paid by an unused bucket of 300", cost)
				break
			}
		}
	}
}

func TestACallThatNoBucketCanHoldIsToldSoAndHoldsNoUnits(t *testing.T) {
	p := product{100, 1, 300}
	m := worldFor(p, 2).newcomer(p)
	for _, cost := range []float64{296, 296, 296, 300} {
		if got := m.try(1, cost); got != grant.Reached {
			t.Errorf("a cost of %v, where 295 is the most that passes at once, came to %v", cost, got)
		}
	}
	if got := m.try(2, 15); got != grant.Paid {
		t.Errorf("a cheap call in another region came to %v", got)
	}
}
