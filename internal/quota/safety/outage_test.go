package safety

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A lot pays less for the windows that had no gate. These are the ways in which gates can gain units of those all the same.
// In each, spend fails the test if the bucket passes its bound.

// withAllInOneLot returns a cluster whose only gate has sent off all of a full bucket, and has left the roster.
func withAllInOneLot(t *testing.T) *bucketCluster {
	c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1}
	c.putBucket(1, 4000)
	c.run(6 * time.Second)
	c.withdraw(c.gates[0], 0, everything)
	c.gates[0].leaving = true
	c.settle()
	return c
}

// The gate that gets the lot cannot know how many will join after it. Each has a seat in every window that had no gate.
func TestALotLeavesRoomForTheSeatsOfEveryNewcomer(t *testing.T) {
	for name, raise := range map[string]bool{"with no edit": false, "though the burst is then raised": true} {
		t.Run(name, func(t *testing.T) {
			c := withAllInOneLot(t)
			c.gates[0].kill()
			c.pass(time.Hour)
			for i := range 210 {
				c.start(fmt.Sprint("a/gate-", i))
			}
			c.command(presence(c.gates...))
			for _, g := range c.gates {
				g.catchUp()
			}
			seated := c.spendAll()
			if c.pass(time.Millisecond); raise {
				c.putBucket(1, 40000)
			}
			c.gates[0].catchUp()
			c.receive(c.gates[0], 0)
			if kept := c.spendAll(); seated < 500 || kept < 3000 && !raise {
				t.Errorf("the seats allowed %d calls, and the lot %d", seated, kept)
			}
		})
	}
}

func TestALotPaysInFullForTheWindowsThatHadGates(t *testing.T) {
	c := withAllInOneLot(t)
	c.pass(time.Minute)
	c.start("b/gate")
	c.settle()
	c.pass(10 * time.Minute)
	g := c.start("b/another")
	c.settle()
	c.receive(g, 0)
	if allowed := c.spendAll(); allowed < 3900 {
		t.Errorf("the bucket allowed %d calls", allowed)
	}
}

// The first gate to join is dealt in from the log's time, which may be long past.
func TestALotPaysInFullWhileAnEmptyRosterMayYetBeReplaced(t *testing.T) {
	c := withAllInOneLot(t)
	unlisted := c.gates[0]
	c.pass(10 * time.Minute)
	unlisted.catchUp()
	c.receive(unlisted, 0)
	c.lag = 9 * time.Minute
	g := c.start("b/gate")
	c.command(presence(g))
	g.catchUp()
	if dealt, kept := c.spend(g, plenty), c.spend(unlisted, plenty); dealt < 500 || kept < 3000 {
		t.Errorf("the new gate allowed %d calls, and the lot %d", dealt, kept)
	}
}

func TestALotPaysInFullForTheWindowsThatWereDrawnOn(t *testing.T) {
	c := withAllInOneLot(t)
	c.votersAhead = time.Minute // so the empty roster stays in force for that long, although a gate is listed
	c.gates[0].catchUp()
	g := c.start("b/gate")
	c.settle()
	drawn := int64(0)
	for range 50 {
		c.pass(time.Second)
		end := account.Period(1).At(c.now).End
		c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: c.account, End: int64(end), Units: everything}}})
		g.catchUp()
		c.withdraw(g, 0, everything)
		drawn, c.parcels = drawn+c.parcels[1].units, c.parcels[:1]
	}
	joined := c.parcels[0] // as a gate that is out of touch joins the lots that it is sent
	joined.units, joined.room = joined.units/2+drawn, 0
	c.parcels[0].units /= 2
	c.parcels = append(c.parcels, joined)
	c.receive(g, 0)
	c.gates[0].catchUp()
	c.receive(c.gates[0], 0)
	if allowed, cost := c.spendAll(), g.Table.Account(c.account).Cost; drawn < 40*cost || allowed < 3900 {
		t.Errorf("the gate drew %d calls, and the bucket allowed %d", drawn/cost, allowed)
	}
}

// A gate's lease outlasts its knowledge of the draws, so a lot pays in full for the last few windows.
func TestALotPaysInFullForDrawsThatItsReceiverHasYetToHearOf(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1}
	c.putBucket(1, 4000)
	c.run(6 * time.Second)
	unlisted := c.gates[0]
	unlisted.leaving = true
	c.settle()
	firstEmpty := account.Period(1).At(c.Ledger.Deal().Latest().From - 1).End
	c.votersAhead = time.Minute // as above
	unlisted.catchUp()
	g := c.start("b/gate")
	c.settle()
	drawAt := func(after time.Duration) {
		c.pass(firstEmpty.Add(after).Sub(c.now))
		end := account.Period(1).At(c.now).End
		c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: c.account, End: int64(end), Units: everything}}})
		g.catchUp()
		c.withdraw(g, 0, 0) // which opens the window
	}

	c.pass(firstEmpty.Sub(c.now) - time.Millisecond)
	unlisted.catchUp()
	c.withdraw(unlisted, 0, everything)
	c.pass(900 * time.Millisecond)
	unlisted.catchUp()
	drawAt(900 * time.Millisecond)
	drawAt(time.Second)
	drawAt(2 * time.Second)
	c.receive(unlisted, 0)
	c.pass(990 * time.Millisecond)
	unlisted.catchUp()
	kept, drawn := c.spend(unlisted, plenty), c.spend(g, plenty)
	drawAt(3 * time.Second)
	if drawn += c.spend(g, plenty); kept < 3990 || drawn != 4 {
		t.Errorf("the lot allowed %d calls, and the draws %d", kept, drawn)
	}
}

// The lots of two regions cannot share the price, since either may have found room elsewhere long before the other arrives.
func TestALotPaysInFullThoughAnotherRegionIsAwayToo(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate"), seconds: 1}
	c.putBucket(1, 3000)
	c.run(6 * time.Second)
	for range 2 {
		c.withdraw(c.gates[0], 0, everything)
		c.gates[0].kill()
	}
	c.run(4 * time.Second)
	c.receive(c.gates[0], 0)
	c.pass(time.Minute)
	g := c.start("b/gate")
	c.settle()
	c.receive(g, 0)
	if allowed := c.spendAll(); allowed < 2950 {
		t.Errorf("the bucket allowed %d calls", allowed)
	}
}
