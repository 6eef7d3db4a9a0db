package quota_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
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
