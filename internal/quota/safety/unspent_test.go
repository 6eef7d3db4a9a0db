package safety

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are about windows that say limit_reached with units left, though no gate was killed.

// drawWhileDeaf has a gate run out, and then stop hearing the log just as it asks the reserve for units. It returns how many calls it allowed.
func (g *gate) drawWhileDeaf() (allowed int) {
	g.t.Helper()
	w := periods[perHalfHour].At(g.now)
	reserve := func() int64 { return g.Ledger.Deal().Drawable(g.Ledger.Account(1), w) }
	before := reserve()
	allowed = g.call(perHalfHour, plenty)
	g.work()
	g.loading = true // so it does not follow the feed
	g.run(time.Second)
	if reserve() == before {
		g.t.Fatalf("the gate drew nothing from a reserve of %d", before)
	}
	return allowed
}

func TestADrawOutlastsACutAfterWhichItsGateFollowsTheFeed(t *testing.T) {
	testDrawDuringCut(t, (*gate).catchUp)
}

// The gate's keeper no longer has the entries that the gate lacks.
func TestADrawOutlastsACutAfterWhichItsGateTakesASnapshot(t *testing.T) {
	if knownbug.Shows(t, "C17", "said limit_reached after") {
		return
	}
	testDrawDuringCut(t, (*gate).takeSnapshot)
}

func testDrawDuringCut(t *testing.T, resume func(*gate)) {
	c := newCluster(t, "east/gate", "west/gate")
	east, west := c.gates[0], c.gates[1]
	c.put(perHalfHour, limit{units: 1200})
	c.settle()
	allowed := west.drawWhileDeaf()
	resume(west)
	west.loading = false
	allowed += c.spendEverywhere(20 * time.Second)
	more, reached := east.spend(perHalfHour, 20*time.Second)
	if allowed += more; !reached {
		t.Errorf("the tenant was not told that the window is spent, at %d of 1200", allowed)
	} else if allowed != 1200 {
		t.Errorf("the gates said limit_reached after %d calls of 1200", allowed)
	}
}

func TestALoweringCostsNoUnitAfterACleanStopDuringACut(t *testing.T) {
	testLoweringAfterACleanStop(t, false)
}

// The gate's keeper made that list during the cut, and it reaches the log after the gate's deposits, which went by another keeper.
func TestALoweringCostsNoUnitThoughAKeepersOldListNamesAGateThatStoppedCleanly(t *testing.T) {
	if knownbug.Shows(t, "C16", "said limit_reached after") {
		return
	}
	testLoweringAfterACleanStop(t, true)
}

func testLoweringAfterACleanStop(t *testing.T, listedAgain bool) {
	c := newCluster(t, "east/gate", "north/gate", "west/gate")
	east := c.gates[0]
	c.put(perHalfHour, limit{units: 1200})
	stopped := c.cutAndStop("west", 9*time.Second, func() {})
	c.startAgain(stopped)
	c.run(2 * time.Second)
	if listedAgain {
		c.command(presence(append(stopped, c.gates...)...))
	}
	c.run(2 * time.Second)
	c.command(&nodev1.QuotaCommand{Deaths: []uint64{stopped[0].Table.Incarnation()}}) // its port is closed

	// The units go to where the tenant calls, so most of what it has left is withheld at the lowering.
	w := periods[perHalfHour].At(c.now)
	for _, g := range c.gates[1:] {
		east.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, east.Now())
	}
	allowed := east.call(perHalfHour, 420)
	c.put(perHalfHour, limit{units: 600})
	c.run(5 * time.Second) // a lowering holds by then
	allowed += c.spendEverywhere(20 * time.Second)
	more, reached := east.spend(perHalfHour, 20*time.Second)
	if allowed += more; !reached {
		t.Errorf("the tenant was not told that the window is spent, at %d of 600", allowed)
	} else if allowed != 600 {
		t.Errorf("the gates said limit_reached after %d calls of 600", allowed)
	}
	c.put(perHalfHour, limit{units: 1444})
	if allowed += c.spendEverywhere(20 * time.Second); allowed != 1444 {
		t.Errorf("after a raise, %d calls of 1444 were allowed", allowed)
	}
}
