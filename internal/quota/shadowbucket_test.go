package quota_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAShadowBucketCountsAboutAsManyCallsAsACentralOneWouldRefuse(t *testing.T) {
	for _, b := range []bucket{{10, 1, 100}, {50, 1, 200}, {60, 60, 60}} {
		for _, to := range [][]int{{1}, {0, 1, 2, 3, 4}} {
			for _, use := range []float64{0.5, 0.8, 3} {
				t.Run(fmt.Sprint(product(b), to, use), func(t *testing.T) {
					t.Parallel()
					terms := b.atHome(false)
					terms.Shadow = true
					m, rate := newMerchant(terms), float64(b.limit)/float64(b.seconds)
					calls, over := 6*int(b.burst), 0
					for range calls {
						g := m.gates[to[m.rand.IntN(len(to))]][m.rand.IntN(2)]
						g.do(func() {
							var bill grant.Bill
							if g.Table.ChargeItems([]grant.Item{{Account: m.account, Shadow: true}}, g.Now(), false, &bill); bill.Shadowed {
								over++
							}
						})
						m.runTo(m.now + seconds(1/use/rate))
					}
					m.rest(time.Second)
					if want := max(float64(calls)*(1-1/use)-float64(b.burst), 0); math.Abs(float64(over)-want) > want/10 {
						t.Errorf("%d of %d calls were over, and a central bucket would refuse %.0f", over, calls, want)
					}
				})
			}
		}
	}
}

// shadowSpike makes calls at a gate, with a gap after each.
func (m merchant) shadowSpike(g *gate, calls int, gap time.Duration) {
	for range calls {
		g.do(func() {
			g.Table.ChargeItems([]grant.Item{{Account: m.account, Shadow: true}}, g.Now(), false, new(grant.Bill))
		})
		m.runTo(m.now + gap)
	}
}

// enforceAndEmpty enforces a shadow bucket, and returns how many calls it then allows.
func (m merchant) enforceAndEmpty(b bucket) (allowed int) {
	m.edit(m.account, b.atHome(false))
	m.rest(3 * time.Second)
	for i := range 4 * regions { // units take a while to reach the calls
		allowed += m.burst(i%regions, int(b.burst))
	}
	return allowed
}

func newShadowMerchant(b bucket) merchant {
	terms := b.atHome(false)
	terms.Shadow = true
	m := newMerchant(terms)
	m.rest(3 * time.Second)
	return m
}

func TestWhatAShadowBucketCountedStaysSpentOnceItIsEnforced(t *testing.T) {
	checkStaysSpent(t, 3*time.Second)
	checkStaysSpent(t, 15*time.Second)
}

// The units are still being fetched as it is enforced.
func TestWhatAShadowBucketHasJustCountedStaysSpent(t *testing.T) {
	checkStaysSpent(t, 0)
}

// checkStaysSpent spends the whole of a shadow bucket, and enforces it after a gap.
func checkStaysSpent(t *testing.T, gap time.Duration) {
	b := bucket{6, 3600, 100}
	for _, to := range [][]int{{1}, {1, 3}, {0, 2, 3, 4}} {
		for i := range 4 {
			m := newShadowMerchant(b)
			m.runTo(m.now + time.Duration(i)*270*time.Millisecond)
			for _, region := range to {
				m.shadowSpike(m.gates[region][i%2], 100/len(to), time.Millisecond)
			}
			m.rest(gap)
			if more := m.enforceAndEmpty(b); more > 0 {
				t.Errorf("it was spent in regions %v, enforced %v later, and allowed %d more (case %d)", to, gap, more, i)
			}
		}
	}
}

func TestAShadowBucketFillsAgainAfterASpikeAtEveryGate(t *testing.T) {
	b := bucket{2, 1, 40}
	m := newShadowMerchant(b)
	for _, gates := range m.gates {
		for _, g := range gates {
			m.shadowSpike(g, 40, 0)
		}
	}
	m.rest(35 * time.Second)
	if allowed := m.enforceAndEmpty(b); allowed < 30 {
		t.Errorf("a bucket of 40 that fills in 20 s allowed %d calls after 35 s", allowed)
	}
}

func TestAShadowBucketThatIsEnforcedWithALowerBurstKeepsWhatFits(t *testing.T) {
	if knownbug.Shows(t, "UC4", "was lowered to 200") {
		return
	}
	m := newShadowMerchant(bucket{1, 60, 1000})
	m.shadowSpike(m.gates[1][0], 500, 0)
	if allowed := m.enforceAndEmpty(bucket{1, 60, 200}); allowed < 180 {
		t.Errorf("a bucket that had 500 was lowered to 200, and allowed %d", allowed)
	}
}
