package safety

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A large plan's new limit is staged first, as in package store. Its accounts then follow its slot, and charge nothing.

// stage makes or revives the account of a limit that the tenant does not have.
func (c *cluster) stage(name int, units int64) {
	if c.limits[name].account == 0 && !c.isStaged(name) {
		c.slots[name] = &nodev1.Slot{Number: uint32(name + 1), Closes: 1, Aside: !c.inFormat8, Limit: &tollgatev1.Limit{Limit: uint64(units), WindowSeconds: uint32(periods[name])}}
		terms := account.SlotTerms(c.slots[name], c.epoch)
		terms.Tenant = fmt.Sprint(name)
		c.putAccount(name, terms, new(limit))
	}
}

func (c *cluster) isStaged(name int) bool {
	a := c.Ledger.Account(c.accounts[name])
	return a != nil && a.Slot != 0 && c.limits[name].account == 0
}

// putStaged puts a staged limit in force. The request that does so need not be the one that staged it.
func (c *cluster) putStaged(name int, units int64) {
	if c.isStaged(name) {
		c.limits[name].account = c.accounts[name]
		c.putInPlan(name, units)
	}
}

// unstage is what happens when staging is given up, or the tenant leaves the plan.
func (c *cluster) unstage(name int) {
	if c.isStaged(name) {
		c.commit(func(l *ledger.Ledger, _ ledger.Entry) { c.retires[name] = l.Delete(c.accounts[name]) })
	}
}

// restage stages a limit while gates stop, start, die and lag. It may be given up and begun again, and is often put lower than it was staged.
// Some deposits come only after the account has been made anew.
func (a *adversary) restage() {
	name := one(a, a.names)
	units := func() int64 { return one(a, []int64{7, 100, 100, 1100}) }
	stage := func() { a.stage(name, one(a, []int64{7, 100, 1100, 4000})) }
	if a.IntN(4) > 0 {
		a.put(name, limit{units: units()})
		a.run(time.Second)
		one(a, []func(){a.calls, a.lend, a.draw, a.drainOne})()
	}
	a.delete(name)
	a.pass(one(a, []time.Duration{0, 0, 3 * time.Second, 5 * time.Minute}))
	stage()
	var late []*nodev1.QuotaCommand
	var left []*gate
	for range 4 + a.IntN(14) {
		one(a, []func(){a.feed, a.lend, a.draw, a.tick, a.drainOne, a.settle, a.settle, a.announce, a.reload, a.join, stage, a.rarely(a.sleep), a.rarely(a.replace), func() {
			a.unstage(name)
			a.pass(one(a, []time.Duration{0, 0, 3 * time.Minute, 5 * time.Minute, 8 * time.Minute}))
			a.settle()
		}, func() {
			g := one(a, a.gates)
			left = append(left, g)
			g.restart()
		}, func() {
			g := one(a, a.gates)
			if g.stop(); a.IntN(2) == 0 {
				late, a.commands = append(late, a.commands...), nil
			}
			a.start(g.name)
		}})()
	}
	stage()
	a.putStaged(name, units())
	for range 2 {
		a.run(2 * time.Second)
		a.commands, late = append(a.commands, late...), nil
		for _, g := range left {
			g.catchUp()
			a.lendBetween(g, one(a, a.gates), name)
		}
		a.run(2 * time.Second)
		a.drawAll(name)
		a.put(name, limit{units: units()})
	}
}

func TestCountOverspentHistoriesOfLimitsThatAreStaged(t *testing.T) {
	countOverspent(t, movesInHistory/40, (*adversary).restage, (*adversary).restage, (*adversary).restage, (*adversary).restage, (*adversary).skip)
}

// Those histories hold a window only to the highest limit that it has had. These hold it to the last.
func TestALimitThatIsStagedDuringADeployEndsAtItsLimit(t *testing.T) {
	eachCluster(t, *forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		spent, limit, story := playStaging(c, r, edit, false)
		if allowed := c.spendEverywhere(20 * time.Second); allowed != max(limit-spent, 0) {
			return fmt.Sprintf("%s, and %d calls were then allowed", story, allowed)
		}
		return ""
	})
}

func TestALimitThatIsStagedWhileGatesDieAllowsNoMoreThanItselfMore(t *testing.T) {
	eachCluster(t, *forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		_, limit, story := playStaging(c, r, edit, true)
		if allowed := c.spendEverywhere(10 * time.Second); allowed > limit {
			return fmt.Sprintf("%s, and %d calls were then allowed", story, allowed)
		}
		return ""
	})
}

// playStaging stages a limit, which the open window may have had before, and puts it in force. It returns once that has had time to hold.
func playStaging(c *cluster, r *rand.Rand, edit func(int), kills bool) (spent, limit int, story string) {
	some := func() *gate { return c.gates[r.IntN(len(c.gates))] }
	units := func() int { return []int{100, 100, 400, 1000, 3000}[r.IntN(5)] }
	if w := periods[perHalfHour].At(c.now); r.IntN(4) > 0 {
		limit = units()
		edit(limit)
		for range r.IntN(2) {
			c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: some().Table.Incarnation(), Account: 1, End: int64(w.End), Units: r.Int64N(2000)}}})
			c.settle()
		}
		for range r.IntN(6) {
			to := some()
			to.Table.Receive(1, w, some().Table.Withdraw(1, w, plenty), 0, to.Now())
		}
		spent = some().call(perHalfHour, []int{0, 2, 60, 300}[r.IntN(4)])
		c.run(3 * time.Second)
		c.delete(perHalfHour)
		story = fmt.Sprintf("%d of %d were spent, deleted, ", spent, limit)
	}
	disturb := func() {
		for range r.IntN(4) {
			c.run(time.Duration(r.IntN(2)) * 6 * time.Second)
			switch g := some(); {
			case kills && r.IntN(2) == 0:
				g.kill()
				c.start(g.name)
				story += "a kill, "
			case r.IntN(3) == 0: // it may not have heard of the last change
				g.stop()
				c.start(g.name)
				story += "a quick stop, "
			default:
				g.restart()
				story += "a stop, "
			}
			c.run(3 * time.Second)
		}
	}
	for again := true; again; {
		limit = units()
		c.stage(perHalfHour, int64(limit))
		story += fmt.Sprintf("staged at %d, ", limit)
		disturb()
		if again = r.IntN(3) == 0 && c.now < midnight.Add(15*time.Minute); again {
			c.run(time.Second)
			c.pass(time.Duration(r.IntN(2)) * 10 * time.Minute)
			c.settle()
			c.unstage(perHalfHour)
			story += "given up, "
			disturb()
		}
	}
	if r.IntN(3) == 0 {
		limit = units()
	}
	c.putStaged(perHalfHour, int64(limit))
	c.run(5 * time.Second)
	return spent, limit, story + fmt.Sprint("put at ", limit)
}

// The gates stop in a window that began long after the limit was staged.
func TestALimitThatStaysStagedIntoALaterWindowIsWhole(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate", "west/other")
	edge := periods[perHalfHour].At(c.now).End
	c.now = edge.Add(-8 * time.Minute)
	c.stage(perHalfHour, 100)
	c.run(time.Second)
	c.now = edge
	c.run(10 * time.Second)
	c.deploy()
	c.putStaged(perHalfHour, 100)
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// A draw from a limit that is staged higher than it is put shrinks the draws that had been spent, and would give its gate the difference.
func TestNothingIsGainedFromALimitThatWasOnlyStaged(t *testing.T) {
	for _, draw := range []string{"by a debtor", "late", "late, and heard of from a snapshot", "late, of a limit that was staged in format 8"} {
		t.Run(draw, func(t *testing.T) {
			missed := strings.HasSuffix(draw, "snapshot")
			c := newClusterIn(t, 8, "east/gate", "west/gate")
			east, west := c.gates[0], c.gates[1]
			c.inFormat8 = strings.HasSuffix(draw, "format 8")
			drawAll := func(g *gate) {
				end := int64(periods[perHalfHour].At(c.now).End)
				c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: 1, End: end, Units: plenty}}})
			}
			c.put(perHalfHour, limit{units: 2000})
			drawAll(east)
			c.settle()
			allowed := c.drain(perHalfHour)
			if draw == "by a debtor" {
				c.put(perHalfHour, limit{units: 100})
				c.run(time.Second)
			}
			c.delete(perHalfHour)
			c.stage(perHalfHour, 20_000)
			if c.inFormat8 = false; draw != "by a debtor" {
				drawAll(west)
			}
			if !missed {
				c.run(5 * time.Second)
			}
			if c.putStaged(perHalfHour, 2000); missed {
				west.takeSnapshot()
			}
			west.catchUp()
			allowed += west.call(perHalfHour, plenty)
			if allowed += c.spendEverywhere(10 * time.Second); allowed != 2000 {
				t.Errorf("%d calls of 2000 were allowed", allowed)
			}
		})
	}
}

// The log grants a draw just after its account was staged.
func TestADrawThatCrossesStagingIsNotLost(t *testing.T) {
	c, _, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 2000})
	c.settle()
	c.delete(perHalfHour)
	c.stage(perHalfHour, 2000)
	end := int64(periods[perHalfHour].At(c.now).End)
	c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: west.Table.Incarnation(), Account: 1, End: end, Units: 50}}})
	c.run(5 * time.Second)
	c.putStaged(perHalfHour, 2000)
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 2000 {
		t.Errorf("%d calls of 2000 were allowed", allowed)
	}
}

func TestADebtorDrawsNothingOfAStagedLimit(t *testing.T) {
	c, east, _ := twoRegions(t, perHalfHour)
	spent := east.call(perHalfHour, 50)
	c.put(perHalfHour, limit{units: 10})
	c.run(time.Second)
	c.delete(perHalfHour)
	c.stage(perHalfHour, 3000)
	c.run(5 * time.Second)
	c.putStaged(perHalfHour, 3000)
	c.run(5 * time.Second)
	if spent += c.spendEverywhere(20 * time.Second); spent != 3000 {
		t.Errorf("%d calls of 3000 were allowed", spent)
	}
}

func TestABucketThatIsStagedDuringADeployIsFull(t *testing.T) {
	for name, deploys := range map[string]bool{"deploy": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400, plan: 1, closes: 1}
			c.putBucket(10, 100)
			if c.run(3 * time.Second); deploys {
				c.gates[1].restart()
			}
			c.closes = 0
			c.putBucket(10, 100)
			c.run(15 * time.Second)
			if allowed := c.spendAll(); allowed < 95 {
				t.Errorf("a new bucket of 100 allowed %d calls", allowed)
			}
		})
	}
}

// The account is much older than the window, and was deleted long before its staging is given up.
func TestAnOldLimitWhoseStagingIsGivenUpEndsAtTheLimitThatIsPut(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.now = periods[perHalfHour].At(c.now).End
	c.run(5 * time.Second)
	spent := east.call(perHalfHour, 1) + west.call(perHalfHour, 1)
	c.delete(perHalfHour)
	c.stage(perHalfHour, 100)
	c.pass(10 * time.Minute)
	c.unstage(perHalfHour)
	c.deploy()
	c.stage(perHalfHour, 20)
	c.putStaged(perHalfHour, 20)
	c.run(5 * time.Second)
	if spent += c.spendEverywhere(20 * time.Second); spent != 20 {
		t.Errorf("%d calls of 20 were allowed", spent)
	}
}

// The gates gain from a staged raise only when it comes into force, so that is when they must wait for the debtors.
func TestAStagedRaiseAfterALoweringPaysTheDebtsFirst(t *testing.T) {
	c, east, _ := twoRegions(t, perHalfHour)
	spent := east.call(perHalfHour, 40)
	c.put(perHalfHour, limit{units: 0})
	c.run(12 * time.Second)
	c.delete(perHalfHour)
	c.stage(perHalfHour, 50)
	c.run(10 * time.Second)
	c.putStaged(perHalfHour, 50)
	for _, g := range c.gates {
		g.catchUp()
	}
	if spent += c.spendEverywhere(20 * time.Second); spent != 50 {
		t.Errorf("%d calls of 50 were allowed", spent)
	}
}
