package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are the open bugs in which no gate that answers for an edit knows of some calls.

// spendTheRest gives the half hour an enforced limit, and checks that what is then allowed leaves room for the calls so far.
func (c *cluster) spendTheRest(units, spent int) {
	c.put(perHalfHour, limit{units: int64(units)})
	c.run(loweringHoldsAfter)
	if spent += c.spendEverywhere(15 * time.Second); spent > units {
		c.t.Fatalf("overspent: the window ended at %d of %d", spent, units)
	}
}

func TestAShadowsCallsAtAGateThatWasNeverListedCount(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, triggered bool) {
		if triggered && knownbug.Shows(t, "FE1", "overspent") {
			return
		}
		c := newCluster(t, "east/gate", "west/gate")
		c.put(perHalfHour, limit{units: 100, shadow: true})
		c.run(3 * time.Second)
		g := c.start("north/gate")
		if g.catchUp(); !triggered {
			c.settle()
		}
		g.prove()
		spent := g.call(perHalfHour, 60)
		g.kill()
		c.spendTheRest(100, spent)
	})
}

func TestARaiseCountsADebtThatEveryGateHasDiedWith(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, triggered bool) {
		if triggered && knownbug.Shows(t, "FE2", "overspent") {
			return
		}
		c, east, west := twoRegions(t, perHalfHour)
		c.put(perHalfHour, limit{units: 100, shadow: true})
		c.run(3 * time.Second)
		spent := east.call(perHalfHour, 150)
		c.put(perHalfHour, limit{units: 100})
		c.run(30 * time.Second)
		if triggered {
			west.crash()
			c.start(west.name)
		}
		east.crashAndRestart()
		c.spendTheRest(1000, spent)
	})
}
