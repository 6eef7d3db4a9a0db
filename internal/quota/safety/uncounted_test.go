package safety

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// In these stories, no gate that answers for an edit knows of some calls.

// spendTheRest gives the half hour an enforced limit, and checks that what is then allowed leaves room for the calls so far.
func (c *cluster) spendTheRest(units, spent int) {
	c.put(perHalfHour, limit{units: int64(units)})
	c.run(loweringHoldsAfter)
	if spent += c.spendEverywhere(15 * time.Second); spent > units {
		c.t.Fatalf("overspent: the window ended at %d of %d", spent, units)
	}
}

// noteArrears has the log note a process's arrears, and returns what has it note that they are paid.
func (c *cluster) noteArrears(name string, incarnation uint64) (pay func()) {
	until := int64(c.now.Add(6 * time.Second))
	note := func(paid bool) {
		c.command(&nodev1.QuotaCommand{Arrears: []*nodev1.ArrearsRow{{Incarnation: incarnation, Name: name, Until: until, Paid: paid}}})
	}
	note(false)
	return func() { note(true) }
}

// Package gate has the test that such a gate allows no call until the log has its notice.
func TestAShadowsCallsAtAGateThatWasNeverListedCount(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, triggered bool) {
		c := newCluster(t, "east/gate", "west/gate")
		c.put(perHalfHour, limit{units: 100, shadow: true})
		c.run(3 * time.Second)
		g := c.start("north/gate")
		if g.catchUp(); !triggered {
			c.settle()
		} else {
			c.noteArrears(g.name, g.Table.Incarnation())
		}
		g.prove()
		spent := g.call(perHalfHour, 60)
		g.kill()
		c.spendTheRest(100, spent)
	})
}

func TestARaiseCountsADebtThatEveryGateHasDiedWith(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, triggered bool) {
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

func TestAnEnforcedShadowWaitsForArrearsAndThenAllowsTheRest(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, time.Minute} {
		c, east, west := twoRegions(t, perHalfHour)
		c.put(perHalfHour, limit{units: 100, shadow: true})
		c.run(3 * time.Second)
		pay := c.noteArrears("east/front", 7)
		c.put(perHalfHour, limit{units: 100})
		east.catchUp()
		west.takeSnapshot()
		if early := c.spendEverywhere(wait); early != 0 {
			t.Fatalf("%d calls were allowed while a front owed counts", early)
		}
		owed := grant.Item{Account: c.log[c.last()].limits[perHalfHour].account, Shadow: true, Owed: true}
		for range 80 {
			east.Table.ChargeItems([]grant.Item{owed}, east.Now(), false, new(grant.Bill))
		}
		pay()
		if rest := c.spendEverywhere(15 * time.Second); rest != 20 {
			t.Errorf("after %v and 80 late counts, %d more calls of 100 were allowed", wait, rest)
		}
	}
}
