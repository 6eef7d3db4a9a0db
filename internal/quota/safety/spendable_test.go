package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// These are the other half of the bound, on windows of a minute: what is left can be spent.

// spend calls one gate as a client would, for up to some time. It returns how many calls were allowed, and whether it was told limit_reached.
func (g *gate) spend(name int, within time.Duration) (allowed int, reached bool) {
	for end := g.now.Add(within); g.now < end; g.settle() {
		allowed += g.call(name, plenty)
		var bill grant.Bill
		if g.Table.Charge([]uint32{g.limits[name].account}, g.Now(), false, &bill); bill.Outcome == grant.Reached {
			return allowed, true
		}
		g.settle()
		g.pass(250 * time.Millisecond)
	}
	return allowed, false
}

// restart stops a gate cleanly, and starts another of the same name.
func (g *gate) restart() *gate {
	g.leaving = true
	for range 3 {
		g.settle()
	}
	g.stop()
	g.settle()
	next := g.start(g.name)
	next.catchUp()
	g.settle()
	return next
}

// drawGates names from one to three gates in each of three regions.
func drawGates(r *rand.Rand) (names []string) {
	for i := range 3 * (1 + r.IntN(3)) {
		names = append(names, fmt.Sprintf("r%d/gate-%d", i%3, i/3))
	}
	return names
}

func TestOneGateCanSpendAllThatCleanRestartsLeave(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		names := drawGates(r)
		c, units, spent := newCluster(t, names...), []int{7, 100, 3000}[r.IntN(3)], 0
		c.put(perMinute, limit{units: int64(units)})
		c.settle()
		for range r.IntN(12) {
			if g := c.gates[r.IntN(len(c.gates))]; r.IntN(2) == 0 {
				g.restart()
			} else {
				spent += g.call(perMinute, 1+r.IntN(units/3))
			}
			for range 3 { // so that no gate stops with units on their way to it
				c.settle()
			}
			c.pass(time.Duration(r.IntN(1000)) * time.Millisecond)
			c.settle()
		}
		allowed, reached := c.gates[r.IntN(len(c.gates))].spend(perMinute, 30*time.Second)
		if spent+allowed != units || !reached {
			t.Errorf("seed %d: %d and then %d calls of %d were allowed; told limit_reached: %v", seed, spent, allowed, units, reached)
		}
	}
}

func TestAnEditReachesThePartsOfGatesThatHaveStopped(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		names := drawGates(r)
		c := newCluster(t, names...)
		edit := func(units int64) {
			c.put(perHalfHour, limit{units: units})
			c.settle()
		}
		deploy := func() {
			for _, g := range slices.Clone(c.gates) {
				c.pass(5 * time.Second)
				g.restart()
			}
		}
		edit(100)
		spent := c.gates[0].call(perHalfHour, r.IntN(10))
		for range 1 + r.IntN(2) {
			deploy()
		}
		if r.IntN(2) == 0 { // some gates then stop in debt
			edit(1)
			deploy()
		}
		edit(1000)
		allowed, reached := c.gates[r.IntN(len(c.gates))].spend(perHalfHour, 30*time.Second)
		if spent+allowed != 1000 || !reached {
			t.Errorf("seed %d: %d and then %d calls of 1000 were allowed; told limit_reached: %v", seed, spent, allowed, reached)
		}
	}
}

func TestALoweringReachesThePartOfAGateThatHasStopped(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	east, west = east.restart(), west.restart()
	c.put(perHalfHour, limit{units: 10})
	c.settle()
	east.allows(perHalfHour, 5, "it has its predecessor's half of the new limit")
	west.allows(perHalfHour, 5, "it has its predecessor's half of the new limit")
}

// A gate's links stay up for a moment after its hand-over. It then has nothing, and its last calls were recent,
// so it looks like a gate that needs units.
func TestNoUnitsAreSentToAGateThatHasHandedOver(t *testing.T) {
	for _, leaver := range []int{0, 1} { // one of them is the holder
		c := newCluster(t, "east/gate-0", "east/gate-1")
		leaving, staying := c.gates[leaver], c.gates[1-leaver]
		c.put(perHalfHour, limit{units: 1000})
		c.settle()
		spent := 0
		callFor := func(d time.Duration, gates ...*gate) {
			for end := c.now.Add(d); c.now < end; c.settle() {
				c.pass(250 * time.Millisecond)
				for _, g := range gates {
					spent += g.call(perHalfHour, 1)
				}
			}
		}
		callFor(10*time.Second, leaving, staying)
		leaving.leaving = true
		callFor(3*time.Second, leaving, staying)
		leaving.Leaving = true
		callFor(2*time.Second, staying)
		leaving.HandOver()
		callFor(5*time.Second, staying)
		leaving.kill()
		c.settle()
		if allowed, _ := staying.spend(perHalfHour, 10*time.Second); spent+allowed != 1000 {
			t.Errorf("gate %d left: %d and then %d calls of 1000 were allowed", leaver, spent, allowed)
		}
	}
}

func TestWhatAStoppedGateSpentCountsOnce(t *testing.T) {
	for _, leaver := range []int{0, 1} { // one of them is the holder
		c := newCluster(t, "east/gate-0", "east/gate-1")
		leaving, staying := c.gates[leaver], c.gates[1-leaver]
		c.put(perMinute, limit{units: 100})
		c.settle()
		spent := leaving.call(perMinute, 50)
		c.settle()
		leaving.leave()
		c.deliverAll()
		var bill grant.Bill
		if staying.Table.Charge([]uint32{1}, staying.Now(), false, &bill); bill.Lines[0].Remaining != int64(100-spent-1) {
			t.Errorf("%d are said to remain after %d calls", bill.Lines[0].Remaining, spent+1)
		}
	}
}

func TestAWindowIsNotCalledSpentWhileARegionIsSilent(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)
	west.kill()
	if allowed, reached := east.spend(perMinute, 10*time.Second); allowed != 50 || reached {
		t.Fatalf("%d calls were allowed while west was cut off; told limit_reached: %v", allowed, reached)
	}
	c.gates = append(c.gates, west)
	if allowed, reached := east.spend(perMinute, 10*time.Second); allowed != 50 || !reached {
		t.Errorf("%d calls were allowed once it was back; told limit_reached: %v", allowed, reached)
	}
}

// absentAtEdge returns a cluster whose second region has been silent since before the open minute began.
func absentAtEdge(t *testing.T) (c *cluster, east, west *gate) {
	c, east, west = twoRegions(t, perMinute)
	west.kill()
	c.settle()
	c.pass(time.Minute)
	c.settle()
	return c, east, west
}

func TestAnAbsentRegionsPartWaitsForIt(t *testing.T) {
	c, east, west := absentAtEdge(t)
	c.gates = append(c.gates, west)
	c.settle()
	west.allows(perMinute, 50, "its half was kept in the reserve")
	east.allows(perMinute, 50, "it was dealt only its own half")

	west.kill()
	c.settle()
	west = c.start("west/gate")
	west.catchUp()
	c.settle()
	west.allows(perMinute, 0, "a region is dealt its part of a window once")
}

func TestAnAbsentRegionsPartCanBeDrawnUntilItReturns(t *testing.T) {
	c, east, _ := absentAtEdge(t)
	draw := func(units int64) {
		end := int64(periods[perMinute].At(c.now).End)
		c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: east.Table.Incarnation(), Account: 1, End: end, Units: units}}})
		east.catchUp()
	}
	draw(30)
	west := c.start("west/gate")
	west.catchUp()
	c.settle()
	draw(plenty)
	east.allows(perMinute, 80, "it has its own half, and what it drew before west returned")
	west.allows(perMinute, 20, "that is what was left of its half")
}

func TestNothingIsDrawnOfARegionWhoseAbsenceIsNotSealed(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)

	// West gets a proof that covers the next window. The log's time lags, so it announces west's absence from before that window.
	c.pass(59 * time.Second)
	west.prove()
	c.lag = 5 * time.Second
	c.command(presence(east))
	c.lag = 0
	c.pass(time.Second)
	end := int64(periods[perMinute].At(c.now).End)
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: east.Table.Incarnation(), Account: 1, End: end, Units: plenty}}})

	east.catchUp()
	west.allows(perMinute, 50, "it still goes by the old roster")
	east.allows(perMinute, 50, "the seal may yet put the absence after this window's start")
}

func TestOneGateCanSpendTheWholeWindowWhileARegionStaysAway(t *testing.T) {
	_, east, _ := absentAtEdge(t)
	if allowed, reached := east.spend(perMinute, 10*time.Second); allowed != 100 || !reached {
		t.Errorf("%d calls were allowed; told limit_reached: %v", allowed, reached)
	}
}

func TestNothingIsKeptForARegionThatHasLongBeenAway(t *testing.T) {
	c, east, _ := absentAtEdge(t)
	for _, wait := range []time.Duration{time.Hour, time.Minute} {
		c.pass(wait)
		c.settle()
	}
	east.allows(perMinute, 100, "west may be gone for good")
}

func TestWhatAStoppedRegionSpentCountsOnceWhenAnotherTakesItsDeposit(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate", "north/gate")
	c.put(perHalfHour, limit{units: 300})
	c.settle()
	spent := 0
	for range 12 { // east runs short, and so tells the others what it has spent
		spent += c.gates[0].call(perHalfHour, min(20, 150-spent))
		c.settle()
		c.pass(time.Second)
		c.settle()
	}
	c.gates[0].leave()
	c.settle()
	c.pass(2 * time.Minute)
	c.settle()
	for _, g := range c.gates {
		spent += g.call(perHalfHour, 1)
		c.settle()
		c.pass(6 * time.Second)
		c.settle()
		var bill grant.Bill
		if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
			spent++
		}
		if bill.Lines[0].Remaining < int64(300-spent) {
			t.Errorf("%s says that %d remain, after %d calls of 300", g.name, bill.Lines[0].Remaining, spent)
		}
	}
}

func TestAWindowOfASecondIsNotCalledSpentOnAGuess(t *testing.T) {
	c, r := newCluster(t, "east/gate", "west/gate", "north/gate"), rand.New(rand.NewPCG(1, 0))
	c.put(perSecond, limit{units: 30})
	for range 3000 {
		c.pass(50 * time.Millisecond)
		c.settle()
		g, w := c.gates[r.IntN(len(c.gates))], periods[perSecond].At(c.now)
		g.call(perSecond, r.IntN(4))
		var bill grant.Bill
		g.Table.Charge([]uint32{1}, g.Now(), false, &bill)
		for _, other := range c.gates {
			if left := other.Table.Holding(1, w).Units; bill.Outcome == grant.Reached && left > 0 {
				t.Fatalf("%s said limit_reached while %s had %d units", g.name, other.name, left)
			}
		}
	}
}

func TestEveryGateLearnsWhatWasSpentThoughNoUnitsMove(t *testing.T) {
	eachCluster(t, 10, func(c *cluster, r *rand.Rand, edit func(int)) string {
		units := 20_000
		edit(units)
		spent := 0
		for range 10 {
			spent += c.gates[r.IntN(len(c.gates))].call(perHalfHour, 3)
			c.run(time.Duration(r.IntN(10)) * time.Second)
		}
		if r.IntN(2) == 0 {
			c.deploy()
		}
		if r.IntN(2) == 0 {
			units++
			edit(units)
		}
		c.run(90 * time.Second)
		for _, g := range c.gates {
			var bill grant.Bill
			g.Table.Charge([]uint32{1}, g.Now(), false, &bill)
			if bill.Outcome == grant.Paid && bill.Lines[0].Remaining != int64(units-spent-1) {
				return fmt.Sprintf("after %d calls of %d, %s says that %d remain", spent+1, units, g.name, bill.Lines[0].Remaining)
			}
		}
		return ""
	})
}

// The gate that stops has no link to the holder, so its successor is a third gate, which then reports to the holder.
func TestWhatAStoppedGateSpentCountsOnceAtAHolderThatIsNotItsSuccessor(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1", "east/gate-2")
	c.put(perMinute, limit{units: 300})
	c.settle()
	holder := c.find(c.Ledger.Deal().Latest().Holder(0, c.Ledger.Account(1).Shard).Incarnation)
	leaver := c.gates[slices.IndexFunc(c.gates, func(g *gate) bool { return g != holder })]
	spent := leaver.call(perMinute, 90)
	c.run(time.Second)
	leaver.leaving, leaver.Leaving = true, true
	c.settle()
	leaver.Holder.SetLink(holder.Table.Incarnation(), false, false)
	leaver.HandOver()
	c.deliverAll()
	c.deliverAll()
	var bill grant.Bill
	if holder.Table.Charge([]uint32{1}, holder.Now(), false, &bill); bill.Lines[0].Remaining != int64(300-spent-1) {
		t.Errorf("%d are said to remain after %d calls", bill.Lines[0].Remaining, spent+1)
	}
}
