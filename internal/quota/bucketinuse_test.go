package quota_test

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func (b bucket) limitAt(cost uint32) *tollgatev1.Limit {
	return &tollgatev1.Limit{Limit: uint64(b.limit), WindowSeconds: uint32(b.seconds), Burst: uint64(b.burst), Cost: cost}
}

// atHome returns a bucket's terms, with region 0 as its declared home or with none.
func (b bucket) atHome(declared bool) account.Terms {
	terms := account.TermsOf(b.limitAt(1))
	if declared {
		terms.Home = "r0"
	}
	return terms
}

// A trickle is steady calls that go on beside a story.
type trickle struct {
	sent, paid int
	stopped    bool
}

// beginTrickle sends each call to a random gate of one of the regions.
func (m merchant) beginTrickle(perSecond time.Duration, to ...int) *trickle {
	calls := new(trickle)
	m.every(0, time.Second/perSecond, func() {
		if calls.stopped {
			return
		}
		calls.sent++
		gates := slices.DeleteFunc(slices.Clone(m.gates[to[m.rand.IntN(len(to))]]), func(g *gate) bool { return g.Leaving })
		gates[m.rand.IntN(len(gates))].call(m.account, func(o grant.Outcome) {
			if o == grant.Paid {
				calls.paid++
			}
		})
	})
	return calls
}

// wantNearlyFull fails unless the gates together hold most of a bucket of 1,000.
func (m merchant) wantNearlyFull(t *testing.T) {
	t.Helper()
	held := 0.0
	for _, calls := range m.callsInHand(m.account) {
		held += calls
	}
	if held < 900 {
		t.Errorf("the bucket holds only %.0f of 1,000", held)
	}
}

func TestSteadyCallsWithinABucketsRatePassAwayFromItsHome(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hasHome bool) {
		m := newMerchant(bucket{10, 1, 200}.atHome(hasHome))
		calls := m.beginTrickle(8, 0, 1, 2, 3, 4)
		if m.rest(time.Minute); calls.paid < calls.sent*95/100 {
			t.Errorf("only %d of %d steady calls were paid", calls.paid, calls.sent)
		}
	})
}

func TestARollingRestartLeavesABucketInUseFull(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, restarts bool) {
		m := newMerchant(bucket{10, 1, 1000}.atHome(false))
		m.beginTrickle(5, 0, 1, 2, 3, 4)
		m.rest(5 * time.Second)
		for i := 0; restarts && i < 2*regions; i++ {
			m.stopFirstGate(i % regions)
			m.addGate(i % regions)
		}
		m.runTo(time.Minute)
		m.wantNearlyFull(t)
	})
}

func TestCallsAtHalfItsRateLeaveABucketFull(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, mostlyInOneRegion bool) {
		m, to := newMerchant(bucket{10, 1, 1000}.atHome(false)), []int{0, 1, 2, 3, 4}
		if mostlyInOneRegion {
			to = append(to, 0, 0, 0, 0, 0)
		}
		m.beginTrickle(5, to...)
		m.rest(25 * time.Second)
		m.wantNearlyFull(t)
	})
}

func TestAFullBucketPassesABurstAtEitherGateOfItsHome(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, slow bool) {
		b := bucket{10, 1, 500}
		if slow {
			b = bucket{1000, 3600, 500}
		}
		for at := range 2 {
			m, paid := newMerchant(b.atHome(true)), 0
			m.rest(5 * time.Second)
			for range 400 {
				m.gates[0][at].call(m.account, func(o grant.Outcome) {
					if o == grant.Paid {
						paid++
					}
				})
			}
			if m.rest(time.Second); paid < 398 {
				t.Errorf("%d of 400 calls were allowed in region 0, at gate %d", paid, at)
			}
		}
	})
}

// Both terms allow ten calls a second.
func TestABucketIsStillDealtToEveryRegionAfterItsCostFalls(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wasCostly bool) {
		last := bucket{10, 1, 100}.limitAt(1)
		first := last
		if wasCostly {
			first = bucket{500, 1, 1500}.limitAt(50)
		}
		for region := range regions {
			m := newMerchant(account.TermsOf(first))
			m.rest(3 * time.Second)
			m.edit(m.account, account.TermsOf(last))
			m.rest(17 * time.Second)
			m.mustPass(t, region, 15)
		}
	})
}

// An edit of a plan announces nothing, so the first call has its gate ask for a finer grain.
func TestAPlansBucketIsDealtToEveryRegionAgainAfterItsCostFalls(t *testing.T) {
	for region := range regions {
		slot := &nodev1.Slot{Number: 1, Limit: bucket{500, 1, 1500}.limitAt(50)}
		m := newMerchant(account.SlotTerms(slot, 0))
		m.rest(3 * time.Second)
		slot = &nodev1.Slot{Number: 1, Limit: bucket{10, 1, 100}.limitAt(1)}
		m.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.EditSlots([]*nodev1.Slot{slot}) })
		m.rest(3 * time.Second)
		m.burst((region+1)%regions, 1)
		m.rest(17 * time.Second)
		m.mustPass(t, region, 10) // that call may have moved the weights, which leaves a region a ninth
	}
}

// In the control the bucket is enforced, and the calls that it refuses are counted.
func TestAShadowBucketCountsTheCallsThatItWouldRefuse(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, shadow bool) {
		terms := bucket{10, 1, 100}.atHome(false)
		terms.Shadow = shadow
		m, over := newMerchant(terms), 0
		for i := range 450 {
			g := m.gates[1][i%2]
			g.do(func() {
				var bill grant.Bill
				if g.Table.ChargeItems([]grant.Item{{Account: m.account, Shadow: shadow}}, g.Now(), false, &bill); bill.Outcome != grant.Paid || bill.Shadowed {
					over++
				}
			})
			m.runTo(m.now + time.Second/30)
		}
		if over < 100 {
			t.Errorf("only %d of 450 calls were over a bucket that had 250 for them", over)
		}
	})
}

// Two regions have spent most of their parts, so the other three hold more than their parts of the new burst.
func TestACalmLoweringKeepsTheUnitsThatFit(t *testing.T) {
	for _, millis := range []time.Duration{10, 310, 710} {
		m, held := newMerchant(bucket{1000, 86400, 1000}.atHome(false)), 0.0
		m.rest(5 * time.Second)
		m.mustPass(t, 1, 150)
		m.mustPass(t, 2, 150)
		m.runTo(m.now.Truncate(time.Second) + 90*time.Second + millis*time.Millisecond)
		m.edit(m.account, bucket{1000, 86400, 500}.atHome(false))
		m.rest(20 * time.Second)
		for _, calls := range m.callsInHand(m.account) {
			held += calls
		}
		if held < 499 || held > 500 {
			t.Errorf("a bucket that had 700 was lowered to 500, %d ms into a second, and kept %.0f", millis, held)
		}
	}
}
