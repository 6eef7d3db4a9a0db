package subject

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The bucket gains a token every 2 s, and is asked for one 268 ns too soon.
func TestNoTokenComesEarlyByAPartOfAMicrosecond(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, betweenMicroseconds bool) {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 30, 60, 6))
		if r.run(time.Second); betweenMicroseconds {
			r.now += 500 * time.Nanosecond
		}
		r.mustSpend(6, grant.Reached, item(id, 1))
		r.run(2*time.Second - 268*time.Nanosecond)
		r.mustSpend(0, grant.Reached, item(id, 1))
	})
}

// A client that is told to wait for under a minute must then pass. In the control, its call costs the whole burst.
func TestACallThatCanNeverPassIsNotToldToRetrySoon(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, overTheBurst bool) {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 5, 1, 10))
		r.mustPay(1, item(id, 1))
		large := item(id, 1)
		if large.OwnCost, large.Cost = true, 10; overTheBurst {
			large.Cost++
		}
		wait := r.mustSpend(0, grant.Reached, large).RetryAfter
		if wait >= 60 {
			return
		}
		if r.run(time.Duration(wait) * time.Second); r.call(large).Outcome != grant.Paid {
			t.Errorf("the call was told to retry after %d s, and was then refused", wait)
		}
	})
}
