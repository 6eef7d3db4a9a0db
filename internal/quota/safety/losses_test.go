package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These hold an edit to its new limit, and count what can still be spent after a fault.

// run lets a healthy cluster work for some time, in which a frame takes 150 ms.
func (c *cluster) run(d time.Duration) {
	for end := c.now.Add(d); c.now < end; {
		c.pass(150 * time.Millisecond)
		c.command(presence(slices.DeleteFunc(slices.Clone(c.gates), func(g *gate) bool { return g.leaving })...))
		c.seal(c.last())
		for _, command := range c.commands {
			c.command(command)
		}
		c.commands = nil
		c.deliverAll()
		for _, g := range c.gates {
			if !g.loading {
				g.catchUp()
				g.work()
			}
		}
	}
}

// spendUnevenly has a few gates allow about so many calls, for which they fetch units. It returns how many they did.
func (c *cluster) spendUnevenly(r *rand.Rand, calls int) (spent int) {
	busy := []*gate{c.gates[r.IntN(len(c.gates))], c.gates[r.IntN(len(c.gates))]}
	for range 20 {
		spent += busy[r.IntN(2)].call(perHalfHour, min(calls/8+1, calls-spent))
		c.run(600 * time.Millisecond)
	}
	return spent
}

// spendEverywhere floods every gate for some time.
func (c *cluster) spendEverywhere(d time.Duration) (allowed int) {
	for end := c.now.Add(d); c.now < end; c.run(300 * time.Millisecond) {
		allowed += c.drain(perHalfHour)
	}
	return allowed
}

func (c *cluster) deploy() {
	for _, g := range slices.Clone(c.gates) {
		g.restart()
		c.run(3 * time.Second)
	}
}

// eachCluster plays a test on clusters of several shapes, with a limit that is the tenant's own or its plan's.
func eachCluster(t *testing.T, seeds uint64, test func(c *cluster, r *rand.Rand, edit func(units int)) string) {
	t.Parallel()
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, drawGates(r)...)
		inPlan := r.IntN(2) == 0
		edit := func(units int) {
			if !inPlan || c.limits[perHalfHour].account == 0 {
				c.put(perHalfHour, limit{units: int64(units)})
			}
			if inPlan {
				c.putInPlan(perHalfHour, int64(units))
			}
			c.settle()
		}
		if failure := test(c, r, edit); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

func TestALoweredWindowEndsAtItsNewLimit(t *testing.T) {
	eachCluster(t, 100, func(c *cluster, r *rand.Rand, edit func(int)) string {
		before := []int{200, 1000, 4000}[r.IntN(3)]
		edit(before)
		spent, after := c.spendUnevenly(r, r.IntN(before/2)), r.IntN(before*3/4)
		for _, g := range c.gates[:r.IntN(len(c.gates))] {
			end := int64(periods[perHalfHour].At(c.now).End)
			c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: 1, End: end, Units: r.Int64N(500)}}})
		}
		for range r.IntN(3) {
			c.deploy()
		}
		edit(after)
		c.run(5 * time.Second)
		if all := spent + c.spendEverywhere(15*time.Second); all != max(after, spent) {
			return fmt.Sprintf("%d was lowered to %d after %d calls, and the window ended at %d", before, after, spent, all)
		}
		return ""
	})
}

func TestALoweringAllowsAtMostTheNewLimitMoreWhileDebtorsAreDead(t *testing.T) {
	eachCluster(t, 30, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(1000)
		w := periods[perHalfHour].At(c.now)
		live, deaths := 2+r.IntN(len(c.gates)-2), new(nodev1.QuotaCommand)
		for i, g := range slices.Clone(c.gates[live:]) {
			to := c.gates[i%live]
			to.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, to.Now())
			g.kill()
			deaths.Deaths = append(deaths.Deaths, g.Table.Incarnation())
		}
		c.settle()
		if r.IntN(2) == 0 {
			c.command(deaths)
		}
		edit(100)
		c.command(deaths)
		c.run(5 * time.Second)
		if allowed := c.spendEverywhere(10 * time.Second); allowed > 100 || allowed < 90 { // each gate's part is rounded down
			return fmt.Sprintf("1000 was lowered to 100, and %d calls were then allowed", allowed)
		}
		return ""
	})
}

func TestARaiseCanBeSpentAfterGatesWereKilled(t *testing.T) {
	eachCluster(t, 20, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(100)
		for _, g := range slices.Clone(c.gates) {
			g.kill()
			c.start(g.name)
			c.run(3 * time.Second)
		}
		edit(500)
		c.Ledger = c.Rows.Load(c.slotTerms())
		edit(1000)
		if allowed, reached := c.gates[0].spend(perHalfHour, 30*time.Second); allowed != 900 || !reached {
			return fmt.Sprintf("100 was raised to 1000, and %d calls were allowed; told limit_reached: %v", allowed, reached)
		}
		return ""
	})
}

func TestDrawsComeBackWhenALoweringIsUndoneAfterADeploy(t *testing.T) {
	eachCluster(t, 20, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(4000)
		spent := c.spendUnevenly(r, 2000)
		edit(1000)
		c.run(time.Duration(r.IntN(5000)) * time.Millisecond)
		c.deploy()
		edit(4000)
		if allowed, _ := c.gates[0].spend(perHalfHour, time.Minute); spent+allowed != 4000 {
			return fmt.Sprintf("%d and then %d calls of 4000 were allowed", spent, allowed)
		}
		return ""
	})
}

func TestLostFramesCostNoUnitsAndBringNoFalseRefusal(t *testing.T) {
	eachCluster(t, 40, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(200)
		g, oneWay := c.gates[r.IntN(len(c.gates))], r.IntN(2) == 0
		c.loses = func(p custody.Parcel) bool {
			if oneWay {
				return p.Frame.OldestKept != 0 && p.To.Name[:2] == g.name[:2]
			}
			return r.IntN(2) == 0
		}
		during, reached := g.spend(perHalfHour, 10*time.Second)
		if reached && during < 200 {
			return fmt.Sprintf("told limit_reached after %d calls of 200", during)
		}
		c.loses = nil
		if after, reached := g.spend(perHalfHour, 20*time.Second); during+after != 200 || !reached {
			return fmt.Sprintf("%d and then %d calls of 200 were allowed; told limit_reached: %v", during, after, reached)
		}
		return ""
	})
}

func TestUnitsThatComeAfterAHandOverArePassedOn(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	spent := east.call(perHalfHour, plenty)
	east.work()
	c.deliverAll() // west's reply is now on its way
	east.HandOver()
	c.deliverAll()
	east.kill()
	c.start(east.name)
	c.run(3 * time.Second)
	if allowed, _ := west.spend(perHalfHour, 10*time.Second); spent+allowed != 100 {
		t.Errorf("%d and then %d calls of 100 were allowed", spent, allowed)
	}
}

func TestAWindowIsNotCalledSpentWhileAGateIsPaused(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate")
	c.put(perHalfHour, limit{units: 100})
	c.settle()
	paused, west := c.gates[1], c.gates[2]
	paused.kill()
	if allowed, reached := west.spend(perHalfHour, 2*time.Minute); allowed != 75 || reached {
		t.Fatalf("%d calls were allowed while a gate was paused; told limit_reached: %v", allowed, reached)
	}
	c.gates = append(c.gates, paused)
	if allowed, reached := west.spend(perHalfHour, 40*time.Second); allowed != 25 || !reached {
		t.Errorf("%d calls were allowed once it was back; told limit_reached: %v", allowed, reached)
	}
}

func TestADepositWaitsForAGateThatHasLoaded(t *testing.T) {
	for _, listedFirst := range []bool{false, true} {
		c, east, west := twoRegions(t, perHalfHour)
		next := c.start("east/gate-1")
		if next.loading = true; listedFirst {
			c.settle()
		}
		east.leaving = true
		east.HandOver()
		east.kill()
		for _, command := range c.commands {
			c.command(command)
		}
		c.commands = nil
		c.run(4 * time.Second)
		next.takeSnapshot()
		next.loading = false
		c.run(time.Second)
		next.allows(perHalfHour, 50, "the deposit came after its snapshot")
		west.allows(perHalfHour, 50, "that is its half")
	}
}

func TestAGateCannotBorrowAcrossASecondThatItsRegionIsNotDealt(t *testing.T) {
	c := newCluster(t, "east/gate-0", "west/gate")
	c.gates[0].leaving = true
	c.settle()
	c.pass(time.Second)
	next := c.start("east/gate-1")
	c.settle()
	if next.Holder.SetLink(c.gates[0].Table.Incarnation(), true, true); next.Holder.CanBorrow(next.Now()) {
		t.Error("the new gate counts on a lender whose last window ends a second before its own first")
	}
}

func TestUnitsOnTheirWayBetweenOtherRegionsAreNotCalledSpent(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate", "north/gate")
	east, west, north := c.gates[0], c.gates[1], c.gates[2]
	c.put(perHalfHour, limit{units: 90})
	c.settle()
	c.loses = func(p custody.Parcel) bool { return p.Frame.OldestKept != 0 && p.To.Name == west.name }
	spent := west.call(perHalfHour, plenty)
	c.run(time.Second)
	spent += north.call(perHalfHour, plenty)
	if allowed, reached := east.spend(perHalfHour, 20*time.Second); spent+allowed == 90 || reached {
		t.Errorf("%d calls of 90 were allowed; told limit_reached: %v", spent+allowed, reached)
	}
}

func TestARaiseThatUndoesALoweringCanBeSpentAfterGatesWereKilled(t *testing.T) {
	if knownbug.Shows(t, "Q5", "calls were allowed of the raise") {
		return
	}
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 10})
	c.run(6 * time.Second)
	west.kill()
	c.start(west.name)
	c.run(3 * time.Second)
	c.put(perHalfHour, limit{units: 100})
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); allowed < 95 {
		t.Errorf("the dead gate held 5 units, and only %d calls were allowed of the raise to 100", allowed)
	}
}

// Keepers that stop with their gates may leave those listed, and the log's time has moved on when the first of them is back.
func TestADepositIsNotGivenToAGateThatOnlyAStoppedKeeperLists(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1")
	c.command(&nodev1.QuotaCommand{Deposits: []*nodev1.Deposit{{Epoch: c.epoch, Region: "east", Gate: 1, Messages: []byte{1}}}})
	e := ledger.Entry{Index: c.last() + 1, Time: c.now.Add(time.Minute), Keeper: "another", Incarnation: 1, Epoch: c.epoch}
	if u, _ := c.Commit(e, func(*ledger.Ledger, ledger.Entry) {}); len(u.GetDeliveries()) > 0 {
		t.Errorf("the log made the deliveries %v", u.Deliveries)
	}
}

func TestAWindowIsCalledSpentOnceAMissingGateIsKnownToBeDead(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate")
	c.put(perHalfHour, limit{units: 100})
	c.settle()
	killed, west := c.gates[1], c.gates[2]
	killed.kill()
	if allowed, reached := west.spend(perHalfHour, 5*time.Second); allowed != 75 || reached {
		t.Fatalf("%d calls were allowed while a gate was missing; told limit_reached: %v", allowed, reached)
	}
	if gates := c.Ledger.Deal().MayReturn("west"); len(gates) != 0 {
		t.Errorf("west may speak of %d gates of another region", len(gates))
	}
	for _, g := range c.Ledger.Deal().MayReturn("east") {
		c.command(&nodev1.QuotaCommand{Deaths: []uint64{g.Incarnation}})
	}
	if allowed, reached := west.spend(perHalfHour, 10*time.Second); allowed != 0 || !reached {
		t.Errorf("%d more calls were allowed; told limit_reached: %v", allowed, reached)
	}
}

func TestALoweringHoldsAfterAGateThatHadSpentItsPartWasKilled(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	spent := west.call(perHalfHour, 40)
	west.kill()
	c.start(west.name)
	c.run(3 * time.Second)
	c.put(perHalfHour, limit{units: 40})
	c.run(5 * time.Second)
	if allowed, _ := east.spend(perHalfHour, 10*time.Second); allowed > 0 {
		t.Errorf("100 was lowered to 40 after %d calls, and the window ended at %d", spent, spent+allowed)
	}
}

func TestALoweringReachesThePartsOfRegionsThatWereStoppedForOverAMinute(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate", "north/gate")
	c.put(perHalfHour, limit{units: 300})
	c.settle()
	for _, g := range slices.Clone(c.gates[1:]) {
		g.leaving = true
		c.run(3 * time.Second)
		g.stop()
	}
	c.run(65 * time.Second) // east is given both deposits
	c.start("west/gate")
	c.start("north/gate")
	c.run(5 * time.Second)
	c.deploy()
	c.put(perHalfHour, limit{units: 30})
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 30 {
		t.Errorf("300 was lowered to 30, and the window ended at %d", allowed)
	}
}

func TestUnitsOutlastASenderThatStopsDuringACut(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.loses = func(p custody.Parcel) bool { return p.To.Name == east.name }
	spent, _ := east.spend(perHalfHour, 3*time.Second)
	west.restart()
	c.loses = nil
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); spent+allowed != 100 {
		t.Errorf("%d and then %d calls of 100 were allowed", spent, allowed)
	}
}

// stopRegion stops all of a region's gates together, and starts them again.
func (c *cluster) stopRegion(region string) {
	gates := slices.DeleteFunc(slices.Clone(c.gates), func(g *gate) bool { return !strings.HasPrefix(g.name, region+"/") })
	for _, g := range gates {
		g.leaving = true
	}
	c.run(3 * time.Second)
	for _, g := range gates {
		g.Leaving = true
	}
	for _, g := range gates {
		g.TendLinks()
		g.HandOver()
		c.run(600 * time.Millisecond)
	}
	for _, g := range gates {
		g.kill()
	}
	c.run(3 * time.Second)
	for _, g := range gates {
		c.start(g.name).catchUp()
	}
	c.run(5 * time.Second)
}

// A gate that starts and stops while the limit is low has a seat with nothing in it, which a raise then fills.
func TestRaisesAfterALoweringCanBeSpentThoughRegionsStopCleanly(t *testing.T) {
	eachCluster(t, 40, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(1200)
		spent := 0
		mayStop := func() {
			if r.IntN(2) == 0 {
				c.stopRegion(fmt.Sprintf("r%d", r.IntN(3)))
			}
		}
		for _, units := range []int{480, 1209, 1534} {
			spent += c.spendUnevenly(r, r.IntN(400))
			mayStop()
			edit(units)
			c.run(time.Duration(r.IntN(6000)) * time.Millisecond)
			mayStop()
		}
		if spent += c.spendEverywhere(20 * time.Second); spent != 1534 {
			return fmt.Sprintf("%d calls of 1534 were allowed", spent)
		}
		return ""
	})
}

func TestAWindowIsCalledSpentThoughAGatesMachineHasGone(t *testing.T) {
	if knownbug.Shows(t, "Q3", "was not told limit_reached") {
		return
	}
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate")
	c.put(perHalfHour, limit{units: 100})
	c.settle()
	west := c.gates[2]
	c.gates[1].kill()
	if allowed, reached := west.spend(perHalfHour, 30*time.Second); !reached {
		t.Errorf("after %d calls the tenant had nothing left, and was not told limit_reached", allowed)
	}
}

// A window is used up, but for what a killed gate forfeited, and is then raised. The raise is tried at many moments, since
// it must fall at the right point of the holders' talk. Every gate has applied it before the next call.
func TestLimitReachedIsNotTakenBackAfterARaise(t *testing.T) {
	for steps := 20; steps < 140; steps += 2 {
		c := newCluster(t, "east/gate-0", "west/gate-0", "east/gate-1", "west/gate-1")
		c.put(perHalfHour, limit{units: 600})
		c.settle()
		killed := c.gates[1]
		killed.kill()
		c.start(killed.name).catchUp()
		c.run(3 * time.Second)

		spent, toldAt, teller := 0, 0, ""
		flood := func(steps int) {
			for range steps {
				for _, g := range c.gates {
					spent += g.call(perHalfHour, 10)
					var bill grant.Bill
					switch g.Table.Charge([]uint32{c.limits[perHalfHour].account}, g.Now(), true, &bill); {
					case bill.Outcome == grant.Paid:
						spent++
					case bill.Outcome == grant.Wait:
						g.Await(&bill)
					case bill.Outcome == grant.Reached && teller == "":
						toldAt, teller = spent, g.name
					}
				}
				c.run(150 * time.Millisecond)
			}
		}
		flood(steps)
		c.put(perHalfHour, limit{units: 1070})
		c.settle()
		teller = ""
		if flood(60); teller != "" && spent > toldAt {
			t.Errorf("with a raise after %d steps, %s said limit_reached at %d of 1070, and %d more calls were then allowed", steps, teller, toldAt, spent-toldAt)
		}
	}
}

// The log cannot tell this story from that of TestARaiseThatUndoesALoweringCanBeSpentAfterGatesWereKilled.
func TestARaiseDoesNotDealAgainWhatAKilledDebtorHadSpent(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	spent := west.call(perHalfHour, 50)
	c.put(perHalfHour, limit{units: 10})
	c.run(6 * time.Second)
	west.kill()
	c.start(west.name)
	c.run(3 * time.Second)
	c.put(perHalfHour, limit{units: 100})
	c.settle()
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); spent+allowed < 95 { // call fails the test above 100
		t.Errorf("%d and then %d calls of 100 were allowed", spent, allowed)
	}
}

// Until west returns, the log and the other gates have heard all that they would have, had it been killed with no debt.
func TestARaiseDoesNotDealAgainThePartOfAGateThatWasOnlyCutOff(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 10})
	c.run(6 * time.Second)
	west.kill()
	c.start(west.name)
	c.run(3 * time.Second)
	c.put(perHalfHour, limit{units: 100})
	allowed, _ := east.spend(perHalfHour, 20*time.Second)
	c.gates = append(c.gates, west)
	west.catchUp()
	if allowed += west.call(perHalfHour, plenty); allowed < 95 { // call fails the test above 100
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

func TestADrawOutlastsAGateThatIsCutOffAndStopsBeforeItHearsOfIt(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 4000})
	c.settle()
	end := int64(periods[perHalfHour].At(c.now).End)
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: west.Table.Incarnation(), Account: 1, End: end, Units: 100}}})
	west.stop()
	c.start(west.name).catchUp()
	c.run(5 * time.Second)
	if allowed, _ := east.spend(perHalfHour, time.Minute); allowed != 4000 {
		t.Errorf("%d calls of 4000 were allowed", allowed)
	}
}

// This is the row kill-all-gates of tollgate-lab spendable, whose bar is 97%.
func TestAnIdleTenantKeepsItsWindowWhenEveryGateIsKilled(t *testing.T) {
	if knownbug.Shows(t, "Q16", "calls of 100 were allowed") {
		return
	}
	c, east, west := twoRegions(t, perHalfHour)
	east.kill()
	west.kill()
	east = c.start(east.name)
	c.start(west.name)
	c.run(3 * time.Second)
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); allowed < 97 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

func TestAGateThatStopsDuringACutPassesOnAWindowThatItCouldNotOpen(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)
	c.now = periods[perMinute].At(c.now).End.Add(-3 * time.Second)
	c.settle()
	c.pass(2 * time.Second) // west hears no more, and is dropped too late for the next window
	c.command(presence(east))
	c.pass(3 * time.Second)
	west.stop()
	c.start(west.name).catchUp()
	c.run(5 * time.Second)
	if allowed, _ := east.spend(perMinute, 20*time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}
