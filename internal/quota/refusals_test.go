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

func TestAWaitPassesABucketsWholeBurst(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, shallow bool) {
		if shallow && knownbug.Shows(t, "wait-passes-half", "of 95 held calls were paid") {
			return
		}
		b := bucket{10, 1, 100}
		if shallow {
			b.limit = 100
		}
		m, paid := newMerchant(b.atHome(false)), 0
		m.holdFor = 800 * time.Millisecond
		m.rest(5 * time.Second)
		for i := range 95 {
			m.gates[1][i%2].call(m.account, func(o grant.Outcome) {
				if o == grant.Paid {
					paid++
				}
			})
		}
		if m.rest(2 * time.Second); paid != 95 {
			t.Errorf("%d of 95 held calls were paid by a full bucket of 100", paid)
		}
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
