package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestALoweringHoldsWhileARegionIsStopped(t *testing.T) {
	lowerBelowWhatWasSpent(t, true)
}

func TestALoweringBelowWhatWasSpentAllowsNoMore(t *testing.T) { lowerBelowWhatWasSpent(t, false) }

// If stops is set, one region's gates stop cleanly just after the lowering.
func lowerBelowWhatWasSpent(t *testing.T, stops bool) {
	eachCluster(t, 40, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(2000)
		spent := c.spendUnevenly(r, 900)
		region := regionOf(c.gates[r.IntN(len(c.gates))].name)
		edit(spent - 50)
		c.run(time.Duration(r.IntN(10)) * 150 * time.Millisecond)
		for _, g := range slices.Clone(c.gates) {
			if stops && regionOf(g.name) == region {
				g.stop()
			}
		}
		c.run(5 * time.Second)
		if more := c.spendEverywhere(2 * time.Second); more > 0 {
			return fmt.Sprintf("%d more calls were allowed, with %d spent", more, spent)
		}
		return ""
	})
}
