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

// Units are drawn and moved in any way at all. Gates die, fall silent or stop before and after each of several lowerings.
func TestALoweringHoldsThoughGatesDie(t *testing.T) {
	eachCluster(t, 2**forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		limit, story := []int{100, 1000, 2000, 4000}[r.IntN(4)], ""
		edit(limit)
		w := periods[perHalfHour].At(c.now)
		var silent []*gate
		var stopped []string
		spent := 0
		some := func() *gate { return c.gates[r.IntN(len(c.gates))] }
		loseGates := func() {
			for range r.IntN(3) {
				if len(c.gates) <= 2 {
					return
				}
				g, to := some(), some()
				if r.IntN(3) > 0 {
					to.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, to.Now())
				}
				spent += g.call(perHalfHour, int(g.Table.Holding(1, w).Units))
				switch r.IntN(4) {
				case 0:
					g.leave()
					stopped = append(stopped, g.name)
				case 1:
					silent = append(silent, g)
					g.kill()
				default:
					g.kill()
					c.settle()
					c.command(&nodev1.QuotaCommand{Deaths: []uint64{g.Table.Incarnation()}})
				}
				c.settle()
			}
		}
		for range 1 + r.IntN(3) {
			for range r.IntN(3) {
				c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: some().Table.Incarnation(), Account: 1, End: int64(w.End), Units: r.Int64N(3000)}}})
				c.settle()
			}
			for range r.IntN(4) {
				to := some()
				to.Table.Receive(1, w, some().Table.Withdraw(1, w, plenty), 0, to.Now())
			}
			loseGates()
			if r.IntN(4) == 0 {
				edit(limit + r.IntN(limit))
			}
			story += fmt.Sprint(limit, " to ")
			limit = 1 + r.IntN(limit)
			edit(limit)
			c.run(time.Duration(r.IntN(6000)) * time.Millisecond)
			for _, name := range stopped {
				c.start(name).catchUp()
			}
			stopped = nil
			if r.IntN(2) == 0 {
				slices.Clone(c.gates)[r.IntN(len(c.gates))].restart()
			}
		}
		c.run(5 * time.Second)
		allowed := c.spendEverywhere(3 * time.Second)
		c.gates = append(c.gates, silent...)
		c.settle()
		if allowed += c.spendEverywhere(8 * time.Second); allowed > max(limit-spent, 0) {
			return fmt.Sprintf("the limit went from %s%d, and %d calls were allowed after %d", story, limit, allowed, spent)
		}
		return ""
	})
}

// Two gates have all the units, and are called before any debtor has had time to ask them.
func TestCallsJustAfterALoweringGetAtMostTheNewLimit(t *testing.T) {
	eachCluster(t, 5, func(c *cluster, _ *rand.Rand, edit func(int)) string {
		edit(1000)
		w := periods[perHalfHour].At(c.now)
		for i, g := range c.gates[2:] {
			to := c.gates[i%2]
			to.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, to.Now())
		}
		edit(100)
		if allowed := c.gates[0].call(perHalfHour, 1000) + c.gates[1].call(perHalfHour, 1000); allowed < 90 || allowed > 100 {
			return fmt.Sprintf("%d calls were allowed at once, under a limit of 100", allowed)
		}
		return ""
	})
}

// The tenant calls only in one region, so nearly all that it has left is withheld at the lowering.
func TestALoweringAfterAKillCostsNoMoreThanTheDeadGateWasDealt(t *testing.T) {
	eachCluster(t, 20, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(1000)
		w, home, dead := periods[perHalfHour].At(c.now), c.gates[0], c.gates[1]
		part := int(dead.Table.Holding(1, w).Units)
		for _, g := range c.gates[2:] {
			to := []*gate{home, c.gates[2]}[r.IntN(2)]
			to.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, to.Now())
		}
		spent := home.call(perHalfHour, 300)
		dead.kill()
		c.start(dead.name)
		c.run(3 * time.Second)
		edit(700)
		if r.IntN(2) == 0 {
			c.gates[1].restart()
		}
		allowed, reached := home.spend(perHalfHour, 30*time.Second)
		if spent += allowed; spent < 700-part || spent > 700 || !reached {
			return fmt.Sprintf("the dead gate had %d, and a window of 700 ended at %d; told limit_reached: %v", part, spent, reached)
		}
		return ""
	})
}

// The reserve has been drawn by gates that are alive, so the dead one can owe nothing of it.
func TestALoweringAfterAKillDoesNotChargeTheDeadGateWithOthersDraws(t *testing.T) {
	eachCluster(t, 20, func(c *cluster, r *rand.Rand, edit func(int)) string {
		edit(1200)
		w, home, dead := periods[perHalfHour].At(c.now), c.gates[0], c.gates[1]
		part := int(dead.Table.Holding(1, w).Units)
		for _, g := range []*gate{home, c.gates[2]} {
			c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: 1, End: int64(w.End), Units: 75}}})
			g.catchUp()
		}
		for _, g := range c.gates[2:] {
			home.Table.Receive(1, w, g.Table.Withdraw(1, w, plenty), 0, home.Now())
		}
		spent := home.call(perHalfHour, 200)
		dead.kill()
		c.start(dead.name)
		c.run(3 * time.Second)
		edit(700)
		allowed, reached := home.spend(perHalfHour, 30*time.Second)
		if spent += allowed; spent < 700-part || spent > 700 || !reached {
			return fmt.Sprintf("the dead gate had %d, and a window of 700 ended at %d; told limit_reached: %v", part, spent, reached)
		}
		return ""
	})
}

// In format 8 the gatherer may run a release that pledges nothing, and the log forgets the edits of a window of 10 s.
// So each gate must withhold its part unasked, and keep it for as long as the debtors are missing.
func TestALoweringInFormat8AllowsAtMostTheNewLimitMore(t *testing.T) {
	for _, name := range []int{perTenSeconds, perHalfHour} {
		for _, limits := range [][]int64{{20}, {10, 20}, {60, 20}} {
			c := newClusterIn(t, 8, "east/gate", "west/gate", "north/gate", "south/gate")
			c.put(name, limit{units: 200})
			c.run(periods[perTenSeconds].At(c.now).End.Sub(c.now) + 10*time.Second + 200*time.Millisecond)
			w, all := periods[name].At(c.now), slices.Clone(c.gates)
			for i, debtor := range all[2:] {
				all[i].Table.Receive(1, w, debtor.Table.Withdraw(1, w, plenty), 0, debtor.Now())
				debtor.kill()
			}
			c.loses = func(custody.Parcel) bool { return true }
			for _, units := range limits {
				c.put(name, limit{units: units})
				c.settle()
			}
			c.run(loweringHoldsAfter + 2*time.Second)
			if allowed := all[0].call(name, plenty) + all[1].call(name, plenty); allowed > 20 || allowed == 0 {
				t.Errorf("%d s: 200 became %v, and %d more calls were allowed", periods[name], limits, allowed)
			}
		}
	}
}
