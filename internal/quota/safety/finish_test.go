package safety

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// lowerAfterAFinish has a window see edits and deploys in some format. It then raises the format, and lowers the limit.
func lowerAfterAFinish(t *testing.T, format int, earlierLimits ...int64) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newClusterIn(t, format, drawGates(r)...)
		edit := func(units int64) {
			c.put(perHalfHour, limit{units: units})
			c.settle()
		}
		edit(1000)
		spent := c.spendUnevenly(r, 600)
		for _, units := range earlierLimits {
			edit(units)
			c.run(6 * time.Second)
			c.deploy()
		}
		c.inFormat7 = false
		c.run(18 * time.Second)
		edit(700)
		c.run(5 * time.Second)
		if spent += c.spendEverywhere(10 * time.Second); spent > 700 {
			t.Errorf("seed %d: the window was lowered to 700, and allowed %d", seed, spent)
		}
	}
}

func TestALoweringHoldsInAWindowThatSawEditsAndDeploys(t *testing.T) {
	lowerAfterAFinish(t, 8, 3000)
	lowerAfterAFinish(t, 8, 70, 3000, 200, 1000)
}

func TestALoweringHoldsInAWindowThatSawADeployInFormat7(t *testing.T) {
	lowerAfterAFinish(t, 7, 1000)
}

func TestALoweringHoldsInAWindowThatSawEditsAndDeploysInFormat7(t *testing.T) {
	if knownbug.Shows(t, "C26", "lowered to 700, and allowed") {
		return
	}
	lowerAfterAFinish(t, 7, 3000)
	lowerAfterAFinish(t, 7, 70, 3000, 200, 1000)
}
