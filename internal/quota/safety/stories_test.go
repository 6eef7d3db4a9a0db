package safety

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// In these stories nothing moves between the log and the gates unless a line moves it. Every call is also
// checked against the bound. A new cluster is a tenth of a second into a new day, and so into every window.

// allows floods a gate with calls on one limit, and checks how many it allows.
func (g *gate) allows(name, want int, why string) {
	g.t.Helper()
	if got := g.call(name, plenty); got != want {
		g.t.Fatalf("%s allowed %d calls, and should allow %d: %s", g.name, got, want, why)
	}
}

// leave takes a gate out of the roster, and then has it hand over its units and end.
func (g *gate) leave() {
	g.kill()
	g.command(presence(g.gates...))
	g.catchUp()
	g.stop()
}

// twoRegions returns a cluster with a gate in each of two regions, and a limit of 100 that both know of.
func twoRegions(t *testing.T, name int) (c *cluster, east, west *gate) {
	c = newCluster(t, "east/gate", "west/gate")
	c.put(name, limit{units: 100})
	c.settle()
	return c, c.gates[0], c.gates[1]
}

func TestEachGateDerivesItsOwnOpening(t *testing.T) {
	c, east, west := twoRegions(t, perSecond)
	east.allows(perSecond, 50, "each of two regions opens with half")
	west.allows(perSecond, 50, "each of two regions opens with half")

	c.pass(time.Second)
	east.allows(perSecond, 50, "the next window needs no message")
}

func TestASealWaitsForAGateThatHasNotHeard(t *testing.T) {
	c, east, west := twoRegions(t, perSecond)

	// The log stalls for 5 s. West gets a proof, which lets it open windows that start in the next 2 s, and is then cut off.
	c.pass(5 * time.Second)
	west.prove()

	// The log drops west from the roster. Its time lags, so it announces the change for too early a time.
	c.lag = 5 * time.Second
	c.command(presence(east))
	east.catchUp()

	c.pass(time.Second)
	west.allows(perSecond, 50, "it still goes by the old roster")
	east.allows(perSecond, 50, "until the change is sealed, it takes the lower of its old and new openings")

	c.seal(c.last())
	east.catchUp()
	east.allows(perSecond, 0, "the seal has put the change after west's horizon")

	c.pass(2 * time.Second)
	east.catchUp()
	east.allows(perSecond, 100, "it is the only gate of the new roster")
	west.allows(perSecond, 0, "its lease and its horizon have run out")
}

func TestAFrameThatArrivesTwiceCountsOnce(t *testing.T) {
	// No gate allows more than the whole limit, so a surplus shows only if another region has a share.
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate")
	leaving, staying := c.gates[0], c.gates[1]
	c.put(perHalfHour, limit{units: 100})
	c.settle()

	leaving.leave()
	frame := c.frames[0]
	c.deliver(frame)
	staying.allows(perHalfHour, 50, "it has its own quarter, and its neighbour's")

	c.put(perHalfHour, limit{units: 200})
	end := int64(periods[perHalfHour].At(c.now).End)
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: staying.Table.Incarnation(), Account: 1, End: end, Units: 50}}})
	staying.catchUp()
	c.deliver(frame)
	staying.allows(perHalfHour, 50, "it has drawn half of the raise, and has nothing from the repeat")
}

func TestAGateThatStopsHandsOverAndOneThatIsKilledForfeits(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	east.call(perHalfHour, 20)

	// East has no neighbour, so it leaves its other 30 units in the log, for the next gate of its region.
	east.leave()
	west.kill()
	c.settle()
	east, west = c.start("east/gate"), c.start("west/gate")
	east.catchUp()
	west.catchUp()
	c.settle()

	west.allows(perHalfHour, 0, "nobody knows what its last incarnation spent")
	east.allows(perHalfHour, 30, "the deposit has what its last incarnation had left")
}

func TestAnEditRefundsNothing(t *testing.T) {
	c, east, _ := twoRegions(t, perHalfHour)
	east.allows(perHalfHour, 50, "that is its half")

	c.put(perHalfHour, limit{units: 10})
	c.delete(perHalfHour)
	c.put(perHalfHour, limit{units: 120})
	east.catchUp()
	east.allows(perHalfHour, 10, "its half is now 60, of which it has spent 50")
}

func TestALoweredLimitHoldsEvenIfTheVotersClocksAreAhead(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1")
	c.put(perTenSeconds, limit{units: 100})
	c.votersAhead = 5 * time.Second
	c.pass(6 * time.Second)
	c.settle()

	// The next window starts in 4 s. That is within the gate's horizon, but after its lease, so it has nothing of it to lend.
	next := periods[perTenSeconds].At(c.now.Add(4 * time.Second))
	c.gates[0].Table.Receive(1, next, c.gates[1].Table.Withdraw(1, next, plenty), 0, c.gates[0].Now())
	c.put(perTenSeconds, limit{units: 10})
	c.pass(4 * time.Second)
	c.gates[0].catchUp()
	c.gates[0].allows(perTenSeconds, 5, "that is its half of the new limit")
}

func TestADeletedLimitIsNotDealt(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1")
	c.put(perTenSeconds, limit{units: 100})
	c.delete(perTenSeconds)
	c.pass(10 * time.Second)
	c.settle()

	// If the gate opened this window by the old limit, it would hand over 50 units.
	c.gates[0].leave()
	c.settle() // until the log has its farewell, it counts as a silent debtor
	c.put(perTenSeconds, limit{units: 10})
	c.gates[0].catchUp()
	c.gates[0].allows(perTenSeconds, 5, "that is its half of the new limit")
}

func TestARestoreClosesTheOpenWindows(t *testing.T) {
	c, east, _ := twoRegions(t, perMinute)
	backup := c.backUp()
	east.allows(perMinute, 50, "that is its half")

	c.restore(backup)
	c.settle()
	east.allows(perMinute, 0, "the backup cannot say what was spent")

	c.pass(time.Minute)
	c.settle()
	east.allows(perMinute, 50, "this window began after the restore")
}

func TestAMinuteThatTheLogPassedThroughIsClosedUntilAnOperatorGrantsIt(t *testing.T) {
	c, east, _ := twoRegions(t, perMinute)
	c.epoch, c.closed = c.epoch+1, []int64{0, int64(c.now), int64(c.now.Add(time.Hour)), int64(c.now.Add(2 * time.Hour))}
	c.command(new(nodev1.QuotaCommand))
	c.settle()
	c.pass(time.Hour)
	c.settle()
	east.allows(perMinute, 0, "it may have been spent while the log was ahead")

	c.command(&nodev1.QuotaCommand{ReopenNew: true})
	c.settle()
	east.allows(perMinute, 0, "this window began before the grant")
	c.pass(time.Minute)
	c.settle()
	east.allows(perMinute, 50, "the operator has granted it again")
	for _, want := range []int64{200, 100} {
		var bill grant.Bill
		if east.Table.Charge([]uint32{c.limits[perMinute].account}, east.Now(), false, &bill); bill.Lines[0].Limit != want {
			t.Errorf("the answer names a limit of %d, and not %d", bill.Lines[0].Limit, want)
		}
		c.pass(time.Hour)
		c.settle()
	}
}

func TestAnAccountThatARestoreLostLeavesNoUnitsToTheNextWithItsID(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate")
	east, west := c.gates[0], c.gates[1]
	backup := c.backUp()
	c.put(perMinute, limit{units: 1000})
	c.settle()
	c.restore(backup)
	c.settle()
	c.pass(time.Minute)
	c.settle()

	east.leave()
	c.settle()
	c.pass(3 * time.Second)
	c.put(perMinute, limit{units: 10})
	east = c.start("east/gate")
	east.catchUp()
	c.settle()
	west.allows(perMinute, 5, "east was absent when the limit was made, so half was kept for it")
	east.allows(perMinute, 5, "it has that half alone, since the lost account was not dealt and there was nothing to deposit")
}

// On a longer window the place that goes with the units would cancel them, so this is where the rule shows.
func TestAnAccountThatARestoreLostLeavesNoUnitsOfAShortWindow(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate")
	backup := c.backUp()
	c.put(perTenSeconds, limit{units: 1000})
	c.settle()
	c.restore(backup)
	c.settle()
	c.pass(time.Minute)
	c.settle()

	c.gates[0].leave()
	c.settle()
	c.pass(3 * time.Second)
	c.put(perTenSeconds, limit{units: 10})
	c.start("east/gate").catchUp()
	c.settle()
	if allowed := c.drain(perTenSeconds); allowed != 10 {
		t.Errorf("%d calls of 10 were allowed", allowed)
	}
}

func TestANewcomerHasASeatInTheReserve(t *testing.T) {
	c := newCluster(t, "east/gate")
	c.put(perHalfHour, limit{units: 4050})
	c.settle()
	newcomer := c.start("west/gate")
	c.settle()
	newcomer.allows(perHalfHour, 3, "1,050 units were dealt, and a seat is a thousandth of the other 3,000")

	end := periods[perHalfHour].At(c.now).End
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: newcomer.Table.Incarnation(), Account: 1, End: int64(end), Units: plenty}}})
	newcomer.catchUp()
	newcomer.allows(perHalfHour, 2997, "a draw can take the rest of the reserve, and no more")
}

func TestARetiredAccountsWindowsAreNotDealtAgain(t *testing.T) {
	c, east, _ := twoRegions(t, perMinute)
	east.allows(perMinute, 50, "that is its half")
	c.delete(perMinute)
	c.pass(10 * time.Minute)
	c.put(perMinute, limit{units: 100}) // the old account has retired, so this is a new one
	c.settle()

	east.skew = -10 * time.Minute
	east.catchUp()
	east.allows(perMinute, 0, "its clock is back in a window that the old account spent")
}

func TestAWindowWhoseRosterWasDroppedIsNotDealtByAnEarlierOne(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour) // this limit keeps the first roster in use for half an hour
	c.put(perSecond, limit{units: 100})
	c.command(presence(east))
	c.seal(c.last())
	c.pass(5 * time.Second)
	east.catchUp()
	east.allows(perSecond, 100, "it is the only gate of the second roster")

	// Gates come and go, until the second roster is dropped.
	c.pass(5 * time.Second)
	c.settle()
	c.pass(5 * time.Minute)
	for i := range 130 {
		c.command(presence(c.gates[i%2:]...))
	}
	c.settle()

	west.skew = -5*time.Minute - 5*time.Second
	west.catchUp()
	west.call(perSecond, plenty)
}
