package safety

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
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

// Each history is of a limit of 1200, in the east and the west. It returns how many calls it has allowed.
func TestNoUnitIsLostToASnapshotAnOldListOrAStop(t *testing.T) {
	deaf := func(g *gate) { g.loading, g.leaving = true, true }
	resume := func(g *gate) {
		g.takeSnapshot()
		g.loading, g.leaving = false, false
	}
	submit := func(c *cluster) {
		for _, command := range c.commands {
			c.command(command)
		}
		c.commands = nil
	}
	// nextWindow begins one that is dealt without the gates that are leaving.
	nextWindow := func(c *cluster) {
		c.now = periods[perHalfHour].At(c.now).End.Add(-5 * time.Second)
		c.run(6 * time.Second)
	}
	for name, history := range map[string]func(c *cluster, east, west *gate) int{
		"a snapshot skips a delivery": func(c *cluster, east, west *gate) int {
			west.stop()
			submit(c)
			heir := c.start(west.name)
			heir.catchUp()
			c.command(presence(east, heir))
			heir.takeSnapshot()
			return 0
		},
		"a snapshot skips a frame": func(c *cluster, _, west *gate) int {
			heir := c.start("west/heir")
			west.leaving = true
			c.run(time.Second)
			west.stop()
			c.frames = nil
			submit(c)
			heir.takeSnapshot()
			return 0
		},
		"an old list names a gate that has yet to hear of its draw": func(c *cluster, _, west *gate) int {
			allowed := west.drawWhileDeaf()
			deaf(west)
			c.run(30 * time.Second)
			c.command(presence(c.gates...))
			c.run(time.Second)
			resume(west)
			return allowed
		},
		"the log stalls before a gate hears of its draw": func(c *cluster, _, west *gate) int {
			allowed := west.drawWhileDeaf()
			c.pass(time.Minute)
			c.run(time.Second)
			resume(west)
			return allowed
		},
		"other gates draw thousands of times meanwhile": func(c *cluster, east, west *gate) int {
			allowed := west.drawWhileDeaf()
			deaf(west)
			c.put(perMinute, limit{units: 1e7})
			c.run(3 * time.Second)
			draw := &nodev1.Draw{Gate: east.Table.Incarnation(), Account: 2, End: int64(periods[perMinute].At(c.now).End), Units: 1}
			for range 4200 {
				c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{draw}})
			}
			resume(west)
			return allowed
		},
		"a gate hears of a draw after its hand-over": func(c *cluster, _, west *gate) int {
			allowed := west.drawWhileDeaf()
			west.HandOver()
			west.catchUp()
			c.disks[west.name] = west.Close()
			west.kill()
			c.start(west.name)
			return allowed
		},
		"an old list gives a gate its region's part after its hand-over": func(c *cluster, east, west *gate) int {
			west.leaving = true
			nextWindow(c)
			west.stop()
			c.command(presence(east, west))
			c.start(west.name)
			return 0
		},
		"a gate stops before it has loaded the ledger": func(c *cluster, east, west *gate) int {
			west.stop()
			nextWindow(c)
			early := c.start(west.name)
			early.loading = true
			c.command(presence(east, early))
			early.stop()
			c.commands = nil // its successor sends the deposit
			c.start(west.name)
			return 0
		},
		"a gate is listed only after it has stopped": func(c *cluster, east, west *gate) int {
			west.stop()
			nextWindow(c)
			brief := c.start(west.name)
			brief.catchUp()
			brief.stop()
			submit(c)
			c.command(presence(east, brief))
			c.start(west.name)
			return 0
		},
		"a gate stops while it has given up its lease to load a snapshot": func(c *cluster, _, west *gate) int {
			nextWindow(c)
			west.PublishHorizon(0)
			west.stop()
			c.start(west.name)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "east/gate", "west/gate")
			c.put(perHalfHour, limit{units: 1200})
			c.settle()
			allowed := history(c, c.gates[0], c.gates[1])
			if allowed += c.spendEverywhere(20 * time.Second); allowed != 1200 {
				t.Errorf("%d calls of 1200 were allowed", allowed)
			}
		})
	}
}

func TestAGateThatStopsDuringACutPassesOnTheClustersFirstLimit(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate")
	c.startAgain(c.cutAndStop("west", 9*time.Second, func() { c.put(perHalfHour, limit{units: 100}) }))
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// The gate's feed comes back before its proofs do.
func TestAGateThatStopsPassesOnALimitThatItHeardOfAndCouldNotOpen(t *testing.T) {
	c, _, west := twoRegions(t, perMinute)
	c.startAgain(c.cutAndStop("west", 9*time.Second, func() {
		c.put(perHalfHour, limit{units: 100})
		west.follow(c.last())
	}))
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// A gate deposits the frames that it keeps for one that has stopped. The log waits for all of a gate's serials, and forgets them with the epoch.
func TestAGateThatMadeADepositInAnEarlierEpochIsNotTakenForKilled(t *testing.T) {
	c, _, west := twoRegions(t, perHalfHour)
	deaf := c.start("west/deaf")
	c.run(time.Second)
	west.call(perHalfHour, 1)
	c.loses = func(p custody.Parcel) bool { return p.To.Name == deaf.name }
	deaf.call(perHalfHour, plenty)
	c.run(time.Second)
	deaf.stop()
	c.run(3 * time.Second)
	c.beginEpoch()
	c.run(3 * time.Second)
	west.TendLinks()
	for next := uint32(1); next != 0; {
		next = west.Holder.HandOver(next, west.Now())
	}
	west.Close()
	west.kill()
	if c.run(time.Second); len(c.Ledger.Deal().MayReturn("west")) > 0 {
		t.Error("the gate stopped cleanly, and is missing")
	}
}

// callsAcrossAnEdge makes five calls 10 ms before a minute by the gate's clock, which is so far off, and then spends that minute.
func callsAcrossAnEdge(t *testing.T, skew time.Duration) (inTheMinute int) {
	c := newCluster(t, "east/gate")
	g := c.gates[0]
	c.put(perMinute, limit{units: 100})
	g.skew, c.now = skew, periods[perMinute].At(c.now).End.Add(-10*time.Millisecond-skew)
	c.settle()
	g.call(perMinute, 5)
	c.run(time.Second)
	allowed, _ := g.spend(perMinute, 10*time.Second)
	return allowed
}

// The gate's clock is slow, so those five calls are in the minute. It sees just what it does in the next test.
func TestCallsJustBeforeAnEdgeCountInTheNextWindowIfTheClockIsSlow(t *testing.T) {
	if allowed := callsAcrossAnEdge(t, -20*time.Millisecond); allowed != 95 {
		t.Errorf("%d more calls were allowed, after 5 of 100", allowed)
	}
}

func TestCallsJustBeforeAnEdgeCostTheNextWindowNothingIfTheClockIsRight(t *testing.T) {
	if knownbug.Shows(t, "Q18", "95 calls of 100 were allowed") {
		return
	}
	if allowed := callsAcrossAnEdge(t, 0); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// The gate has had a proof that reaches the window, but not the seal of a change that comes into force before it.
func TestAGateThatStopsBeforeASealPassesOnWhatItTurnsOutToBeDealt(t *testing.T) {
	for name, change := range map[string]func(*cluster) *nodev1.QuotaCommand{
		"another gate leaves": func(c *cluster) *nodev1.QuotaCommand {
			c.gates[2].stop()
			return presence(c.gates...)
		},
		"its region's weight rises": func(*cluster) *nodev1.QuotaCommand {
			return &nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: 1, Weights: []byte{1, 8, 1}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "east/gate", "west/gate", "west/other")
			west := c.gates[1]
			c.put(perHalfHour, limit{units: 600})
			c.settle()
			c.now = periods[perHalfHour].At(c.now).End.Add(-account.Lead - 200*time.Millisecond)
			c.command(change(c))
			announced := c.last()
			c.pass(300 * time.Millisecond)
			west.catchUp()
			west.stop()
			c.seal(announced)
			c.start(west.name)
			c.run(3 * time.Second)
			if allowed := c.spendEverywhere(20 * time.Second); allowed != 600 {
				t.Errorf("%d calls of 600 were allowed", allowed)
			}
		})
	}
}

// The gate still answers its neighbour, and has no units only because it cannot open the window yet.
func TestAWindowIsNotCalledSpentOnTheWordOfAGateThatCannotOpenIt(t *testing.T) {
	for deaf := range 2 {
		c := newCluster(t, "east/gate-0", "east/gate-1")
		c.put(perHalfHour, limit{units: 100})
		c.run(time.Second)
		behind, other := c.gates[deaf], c.gates[1-deaf]
		behind.loading, c.now = true, periods[perHalfHour].At(c.now).End.Add(time.Second)
		c.run(time.Second)
		allowed, reached := other.spend(perHalfHour, 5*time.Second)
		behind.loading = false
		if more := c.spendEverywhere(5 * time.Second); reached || allowed+more != 100 {
			t.Errorf("limit_reached was said: %v, after %d calls; and then %d more were allowed", reached, allowed, more)
		}
	}
}
