package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Three of the four calls would fit. In the control, only one region has such a call.
func TestLargeCallsInSeveralRegionsDoNotLockALimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, rivals bool) {
		if rivals && knownbug.Shows(t, "BU1", "no call of 300 was paid") {
			return
		}
		m, callers, paid := worldFor(product{1000, 600, 0}, 2).newcomer(product{1000, 600, 0}), 1, false
		if rivals {
			callers = 4
		}
		for range 30 {
			for region := range callers {
				m.gates[region][0].callAt(m.account, 300, func(o grant.Outcome) { paid = paid || o == grant.Paid })
			}
			m.rest(time.Second)
		}
		if !paid {
			t.Error("in 30 s, no call of 300 was paid by an unused limit of 1,000")
		}
	})
}

// The call is retried early in each second. Later in the second, its first retry passes.
func TestOneCallToAFullBucketPassesAwayFromItsHome(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hasHome bool) {
		if hasHome && knownbug.Shows(t, "BU6", "a full bucket refused one call 40 times") {
			return
		}
		m, paid := newMerchant(bucket{3, 1, 10}.atHome(hasHome)), false
		for second := range time.Duration(40) {
			m.runTo((8+second)*time.Second + 100*time.Millisecond)
			m.gates[2][0].call(m.account, func(o grant.Outcome) { paid = paid || o == grant.Paid })
		}
		if m.rest(time.Second); !paid {
			t.Error("a full bucket refused one call 40 times")
		}
	})
}
