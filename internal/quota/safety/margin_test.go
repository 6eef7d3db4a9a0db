package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A bucket whose call costs nearly its burst holds more than that burst, and each call pays for the margin.
func TestALowerCostDoesNotSpendABucketsMargin(t *testing.T) {
	for _, format := range []int{8, 10} {
		for _, plan := range []int{0, 1} {
			t.Run(fmt.Sprint("format ", format, ", plan ", plan), func(t *testing.T) {
				c := &bucketCluster{cluster: newClusterIn(t, format, "a/gate", "b/gate", "c/gate", "d/gate"), seconds: 1, cost: 200, plan: plan}
				c.putBucket(100, 200)
				c.run(10 * time.Second)
				c.now = account.Period(1).At(c.now).End.Add(900 * time.Millisecond)
				c.settle()
				// No gate spends more than the burst in a second, so the units must be spread. In format 10 they move during the edit.
				const part = 50_000 // fine units
				for _, g := range c.gates {
					for range 10 {
						c.withdraw(g, 0, part)
					}
				}
				spread := func() {
					for len(c.parcels) > 0 {
						c.receive(c.gates[len(c.parcels)%len(c.gates)], 0)
					}
				}
				if format < 10 {
					spread()
				}
				c.cost = 1
				c.putBucket(100, 200)
				for _, g := range c.gates {
					g.catchUp()
				}
				spread()
				allowed := c.spendAll()
				c.pass(150 * time.Millisecond)
				if allowed += c.spendAll(); allowed < 150 {
					t.Errorf("a full bucket of 200 allowed %d", allowed)
				}
			})
		}
	}
}
