package quota_test

import (
	"flag"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// Three of the four calls would fit. In the control, only one region has such a call.
func TestLargeCallsInSeveralRegionsDoNotLockALimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, rivals bool) {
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

var retryHistories = flag.Uint64("retry-histories", 12, "how many histories of large calls to play")

func TestSomeRetriedCallThatFitsAlwaysPasses(t *testing.T) {
	for seed := range *retryHistories {
		p := []product{{30, 600, 0}, {1000, 600, 0}, {1_000_000, 600, 0}}[seed%3]
		m := worldFor(p, 2).newcomer(p)
		call := func(gate int, cost int64, done func(grant.Outcome)) {
			m.gates[gate/2][gate%2].callAt(m.account, cost, done)
		}
		if err := (quotasim.Retriers{Limit: int64(p.most()), Gates: 2 * regions, Call: call, Rest: func(d time.Duration) { m.runTo(m.now + d) }}).Play(seed); err != nil {
			t.Errorf("history %d: %v", seed, err)
		}
	}
}

func TestACallOverABucketsBurstIsNotToldToRetrySoon(t *testing.T) {
	m := newMerchant(bucket{3, 1, 10}.atHome(false))
	g, bill := m.gates[0][0], new(grant.Bill)
	m.rest(3 * time.Second)
	g.Table.ChargeItems([]grant.Item{{Account: m.account, OwnCost: true, Cost: 11}}, g.Now(), false, bill)
	if bill.Outcome != grant.Reached || bill.RetryAfter < 60 {
		t.Errorf("it came to %v, with a retry after %d s", bill.Outcome, bill.RetryAfter)
	}
}
