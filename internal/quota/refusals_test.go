package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Each of these tests shows a refusal that comes with no fault, while the limit has room.

func TestAFirstBurstPassesThoughItIsOverItsRegionsShare(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, overTheShare bool) {
		if overTheShare && knownbug.Shows(t, "burst-over-a-share", "of 500 calls were allowed") {
			return
		}
		m, calls := newMerchant(account.Terms{Period: 60, Limit: 1000}), 150
		if overTheShare {
			calls = 500
		}
		m.mustPass(t, 1, calls)
	})
}

// wantHeldBurstPaid sends 95% of a full bucket's burst to one region, some way into a second, with a wait of 800 ms.
func wantHeldBurstPaid(t *testing.T, b bucket, into time.Duration) {
	m, calls, paid := newMerchant(b.atHome(false)), int(b.burst)*95/100, 0
	m.holdFor = 800 * time.Millisecond
	m.runTo(m.now.Truncate(time.Second) + 6*time.Second + into)
	for i := range calls {
		m.gates[1][i%2].call(m.account, func(o grant.Outcome) {
			if o == grant.Paid {
				paid++
			}
		})
	}
	if m.rest(2 * time.Second); paid != calls {
		t.Errorf("%v into a second, %d of %d held calls were paid by a full bucket of %v", into, paid, calls, product(b))
	}
}

func TestAWaitPassesABucketsBurst(t *testing.T) {
	for _, b := range []bucket{{100, 1, 200}, {100, 1, 250}, {20, 1, 40}, {1000, 1, 2000}, {10, 1, 100}} {
		for _, millis := range []time.Duration{0, 10, 110, 410, 710} {
			wantHeldBurstPaid(t, b, millis*time.Millisecond)
		}
	}
}

func TestAWaitPassesABucketsBurstAsASecondEnds(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, shallow bool) {
		if shallow && knownbug.Shows(t, "wait-passes-half", "held calls were paid") {
			return
		}
		b := bucket{100, 1, 300}
		if shallow {
			b.burst = 250
		}
		wantHeldBurstPaid(t, b, 910*time.Millisecond)
	})
}

// The window has 50 units left under its new limit. In the control, the call comes 8 s after the lowering.
func TestARetryPassesJustAfterADeepLowering(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, soon bool) {
		m := newMerchant(account.Terms{Period: 600, Limit: 1000})
		m.mustPass(t, 0, 150)
		m.edit(m.account, account.Terms{Period: 600, Limit: 200})
		if m.runTo(m.now + 500*time.Millisecond); !soon {
			m.rest(8 * time.Second)
		}
		m.burst(1, 5)
		m.rest(time.Second) // as a refusal asks
		m.mustPass(t, 1, 5)
	})
}
