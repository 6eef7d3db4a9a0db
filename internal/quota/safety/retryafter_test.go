package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// passesTooSoon plays a history in which clients keep calling a bucket that gains a call in 29 s.
// It reports whether a call passed over 4 s before a Retry-After had run out.
func passesTooSoon(t *testing.T, seed uint64) bool {
	d := newDrought(t, seed)
	d.bucket.putBucket(3000, 20)
	for _, g := range d.gates {
		d.callers[g] = d.IntN(2) == 0
	}
	g, emptyUntil := d.gates[0], d.now
	d.callers[g] = true
	for range 1000 {
		var bill grant.Bill
		before := d.spent
		if d.wait(100 * time.Millisecond); d.spent > before {
			if emptyUntil.Sub(d.now) > 4*time.Second {
				return true
			}
			emptyUntil = d.now
		} else if !g.paused && g.Table.Terms(1) != nil {
			if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome == grant.Reached {
				emptyUntil = max(emptyUntil, d.now.Add(time.Duration(bill.RetryAfter)*time.Second))
			} else if bill.Outcome == grant.Paid {
				emptyUntil = d.now
			}
		}
	}
	return false
}

func TestABucketsRetryAfterIsSeldomTooLong(t *testing.T) {
	t.Parallel()
	const histories = 60
	tooLong := 0
	for seed := range uint64(histories) {
		if passesTooSoon(t, seed) {
			tooLong++
		}
	}
	if tooLong > histories/10 {
		t.Errorf("a Retry-After was too long in %d of %d histories", tooLong, histories)
	}
}

func TestABucketsRetryAfterIsNeverTooLong(t *testing.T) {
	if t.Parallel(); knownbug.Shows(t, "C11", "a call passed long before") {
		return
	}
	for seed := range uint64(300) {
		if passesTooSoon(t, seed) {
			t.Fatalf("in history %d a call passed long before a Retry-After had run out", seed)
		}
	}
}
