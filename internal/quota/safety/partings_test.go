package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/custody"
)

// These are about gates that stop cleanly while they are out of touch.

// cutAndStop cuts a region off, and stops its gates so long after. The log lists them for the first 2 s, and hears nothing of the stops.
func (c *cluster) cutAndStop(region string, after time.Duration, meanwhile func()) (stopped []*gate) {
	c.settle()
	for _, g := range c.gates {
		if regionOf(g.name) == region {
			stopped, g.loading = append(stopped, g), true
		}
	}
	c.loses = func(p custody.Parcel) bool { return regionOf(p.To.Name) == region }
	c.pass(2 * time.Second)
	meanwhile()
	for _, g := range stopped {
		g.leaving = true
	}
	c.run(after - 2*time.Second)
	for _, g := range stopped {
		g.stop()
	}
	c.commands, c.frames, c.loses = nil, nil, nil
	return stopped
}

func (c *cluster) startAgain(stopped []*gate) {
	for _, g := range stopped {
		c.start(g.name).catchUp()
	}
}

func TestGatesThatStopDuringACutPassOnTheWindowsThatBeginInIt(t *testing.T) {
	eachCluster(t, 30, func(c *cluster, r *rand.Rand, edit func(int)) string {
		units := []int{100, 4000}[r.IntN(2)]
		edit(units)
		c.now = periods[perHalfHour].At(c.now).End.Add(-time.Duration(r.IntN(6000)) * time.Millisecond)
		stopped := c.cutAndStop(regionOf(c.gates[0].name), 9*time.Second, func() {})
		c.startAgain(stopped)
		if r.IntN(2) == 0 { // the heir stops in its turn, at any stage
			c.run(time.Duration(r.IntN(3000)) * time.Millisecond)
			c.deploy()
		}
		if c.run(5 * time.Second); r.IntN(2) == 0 {
			units += 500
			edit(units)
		}
		if allowed := c.spendEverywhere(20 * time.Second); allowed != units {
			return fmt.Sprintf("%d calls of %d were allowed", allowed, units)
		}
		return ""
	})
}

func TestAGateThatStopsDuringACutPassesOnALimitThatItNeverHeardOf(t *testing.T) {
	c, east, _ := twoRegions(t, perMinute)
	c.startAgain(c.cutAndStop("west", 9*time.Second, func() { c.put(perHalfHour, limit{units: 100}) }))
	c.run(5 * time.Second)
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

func TestAWindowThatBeginsWhileTheWholeClusterIsStoppedCanBeSpent(t *testing.T) {
	c, _, _ := twoRegions(t, perHalfHour)
	gates := slices.Clone(c.gates)
	for _, g := range gates {
		g.stop()
	}
	c.commands = nil
	c.pass(30 * time.Minute)
	c.startAgain(gates)
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

func TestAGateThatHearsAgainAfterItsHandOverOpensNoWindowThatItPassedOn(t *testing.T) {
	for where, spend := range map[string]func(*cluster, *gate) int{
		"every gate": func(c *cluster, _ *gate) int { return c.drain(perMinute) },
		"one gate": func(_ *cluster, east *gate) int {
			allowed, _ := east.spend(perMinute, 20*time.Second)
			return allowed
		},
	} {
		c, east, west := twoRegions(t, perMinute)
		c.now = periods[perMinute].At(c.now).End.Add(-3 * time.Second)
		c.cutAndStop("west", 9*time.Second, func() {})
		west.catchUp()
		w := periods[perMinute].At(c.now)
		east.Table.Receive(1, w, west.Table.Withdraw(1, w, plenty), 0, east.Now())
		c.startAgain([]*gate{west})
		c.run(5 * time.Second)
		if allowed := spend(c, east); allowed != 100 { // call fails the test above 100
			t.Errorf("at %s, %d calls of 100 were allowed", where, allowed)
		}
	}
}

func TestAGateThatStopsBeforeItHearsThatItIsListedPassesOnWhatItWasGiven(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	west.stop()
	c.run(time.Second)
	west = c.start(west.name)
	west.catchUp()
	c.command(presence(east, west)) // which gives it the deposit
	west.stop()
	c.start(west.name).catchUp()
	c.run(5 * time.Second)
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// The receiver had the frame, and only its acknowledgement was lost. It forgets that after three hours.
func TestAFrameThatLayOnADiskForHoursIsNotReceivedAgain(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate"), seconds: 86400}
	c.putBucket(10, 100)
	c.run(6 * time.Second)
	sender := c.gates[0]
	c.start("east/successor")
	c.run(300 * time.Millisecond)
	sender.stop()
	c.commands = nil
	c.deliverAll()
	c.run(10 * time.Second)
	if c.spendAll() < 95 {
		t.Fatalf("the units did not arrive: %+v", c.allows)
	}
	c.pass(4 * time.Hour)
	for range 6 { // other gates come and go
		g := c.start("east/other")
		c.run(4 * time.Second)
		c.gates[0].Receive(nil, &nodev1.Frame{From: c.Ledger.Deal().Latest().LastGate, Epoch: 1, Sequence: 1})
		g.kill()
		c.run(time.Second)
	}
	c.start(sender.name).catchUp()
	c.run(10 * time.Second)
	c.spendAll() // which fails the test if the bucket is overspent
}

// No keeper takes a deposit from a gate of another name than its maker's.
func TestAGateWithACopyOfAnothersFolderStillCallsAWindowSpent(t *testing.T) {
	c, _, west := twoRegions(t, perHalfHour)
	west.stop()
	c.disks["west/copy"] = c.disks[west.name]
	c.start(west.name)
	c.run(5 * time.Second)
	copied := c.start("west/copy")
	for range 40 {
		c.commands = slices.DeleteFunc(c.commands, func(c *nodev1.QuotaCommand) bool { return len(c.Deposits) > 0 })
		c.run(150 * time.Millisecond)
	}
	if left := copied.Holder.Untaken(); len(left) > 0 {
		t.Errorf("the gate still sends %d deposits that are another's, and is never dry until they are taken", len(left))
	}
}

// Its port is closed as a killed gate's is, but it reset its lifelines.
func TestLimitReachedIsFinalThoughAGateStartsLateWithUnitsOnItsDisk(t *testing.T) {
	c, east, _ := twoRegions(t, perHalfHour)
	stopped := c.cutAndStop("west", 9*time.Second, func() {})
	c.start("west/other")
	c.reportDeaths()
	_, reached := east.spend(perHalfHour, 30*time.Second)
	c.startAgain(stopped)
	if more := c.spendEverywhere(10 * time.Second); reached || more != 50 {
		t.Errorf("the gates allowed %d calls once the west's 50 units were back, and had said limit_reached: %v", more, reached)
	}
}

// A firewall rejects the gate's port while it is cut off.
func TestLimitReachedIsFinalThoughAGateReturnsFromBehindAFirewall(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	west.kill()
	c.start("west/other")
	c.run(time.Second)
	c.reportDeaths()
	_, reached := east.spend(perHalfHour, 30*time.Second)
	c.gates = append(c.gates, west)
	if more := c.spendEverywhere(10 * time.Second); reached || more != 50 {
		t.Errorf("the gates allowed %d calls once the west's 50 units were back, and had said limit_reached: %v", more, reached)
	}
}

// This is the control of the two tests above.
func TestAWindowIsCalledSpentOnceAMissingGatesLifelineHasEnded(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	west.crash()
	c.start("west/other")
	c.run(time.Second)
	c.reportDeaths()
	if allowed, reached := east.spend(perHalfHour, 30*time.Second); allowed != 50 || !reached {
		t.Errorf("%d calls of the east's 50 were allowed; told limit_reached: %v", allowed, reached)
	}
}

// The log's time lags, so the roster is announced for a window that the gate has opened. The seal then moves it past that window.
func TestAGateRenouncesNoWindowByARosterThatIsNotSealed(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)
	w := periods[perMinute].At(periods[perMinute].At(c.now).End)
	c.now, c.lag = w.Start.Add(-time.Second), 3*time.Second
	c.settle()
	east.Table.Receive(1, w, west.Table.Withdraw(1, w, plenty), 0, east.Now())
	c.command(presence(east))
	west.follow(c.last())
	west.stop()
	left := c.disks[west.name]
	c.commands, c.disks[west.name] = nil, left[len(left)-1:] // its debt is in an earlier deposit, which may come later
	c.start(west.name).catchUp()
	c.run(8 * time.Second)
	c.drain(perMinute) // which fails the test if the window is overspent
}

// Only format 8 lets a closed window be drawn on.
func TestASnapshotGivesNoDrawOfAnEarlierAccountWithTheSameID(t *testing.T) {
	c := newClusterIn(t, 8, "east/gate")
	g := c.gates[0]
	c.put(perMinute, limit{units: 4000})
	c.delete(perMinute)
	c.pass(10 * time.Minute)
	c.settle()
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: 1, End: int64(periods[perMinute].At(c.now).End), Units: 50}}})
	if c.put(perHalfHour, limit{units: 100}); c.accounts[perHalfHour] != 1 {
		t.Fatal("the new limit has another ID")
	}
	g.takeSnapshot()
	c.run(3 * time.Second)
	if held := g.Table.Holding(1, periods[perHalfHour].At(c.now)); held.Units != 100 {
		t.Errorf("the gate has %d units of 100", held.Units)
	}
}

func TestAGateThatHearsOfADrawAfterItsReceiptsDoesNotLendIt(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate")
	east, west := c.gates[0], c.gates[1]
	c.put(perMinute, limit{units: 4000})
	c.settle()
	w := periods[perMinute].At(periods[perMinute].At(c.now).End)
	c.now = w.Start
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: west.Table.Incarnation(), Account: 1, End: int64(w.End), Units: plenty}}})
	west.stop()
	west.catchUp()
	east.catchUp()
	east.Table.Receive(1, w, west.Table.Withdraw(1, w, plenty), 0, east.Now())
	c.start(west.name).catchUp()
	c.run(8 * time.Second)
	if allowed := c.drain(perMinute); allowed != 4000 {
		t.Errorf("%d calls of 4000 were allowed", allowed)
	}
}

// The gate had the whole of its opening before the roster was announced, and hands those units over. The seal then leaves it that opening.
func TestAnOpeningThatBecomesUndecidedIsNotIssuedAgainToAnHeir(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)
	w := periods[perMinute].At(periods[perMinute].At(c.now).End)
	c.now, c.lag = w.Start.Add(-time.Second), 3*time.Second
	west.catchUp()
	west.Table.Holding(1, w)
	c.command(presence(east))
	west.follow(c.last())
	west.stop()
	c.start(west.name).catchUp()
	c.run(8 * time.Second)
	if allowed := c.drain(perMinute); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}
