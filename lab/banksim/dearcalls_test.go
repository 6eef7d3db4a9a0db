package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// Several regions each retry one call that costs more than a region has. They must not all keep their units for their own call.
func TestDearCallsInSeveralRegionsDoNotLockALimit(t *testing.T) {
	for _, l := range []limit{window(1000, time.Hour), window(1000, time.Minute), bucket(1000, time.Hour, 1000)} {
		for _, c := range []struct{ regions, cost, fit int }{{4, 300, 3}, {2, 900, 1}, {4, 490, 2}, {5, 245, 4}} {
			for _, apart := range []time.Duration{0, 70 * time.Millisecond} {
				t.Run(fmt.Sprint(l, c, apart), func(t *testing.T) {
					r := story([]int{2, 2, 2, 2, 2}, l)
					isPaid, paid := make([]bool, c.regions), 0
					for try := range 12 {
						for region := range c.regions {
							if !isPaid[region] {
								call := &bank.Charge{Items: []bank.Item{{Account: r.accounts[0][0], Cost: int64(c.cost), Limit: l.units}}}
								r.seated[region][try%2].charge(call, func(bool) {
									if isPaid[region] = call.Outcome == bank.Paid; isPaid[region] {
										paid++
									}
								})
							}
							r.runFor(apart)
						}
						r.runFor(time.Second - apart*time.Duration(c.regions))
					}
					if paid != c.fit {
						t.Errorf("%d calls were paid in 12 s, and %d fit", paid, c.fit)
					}
				})
			}
		}
	}
}
