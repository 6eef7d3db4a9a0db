package safety

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// setRegion weighs or retires a region, or brings it back. Its gates may carry on regardless.
func (a *adversary) setRegion() {
	state := one(a, []v1.RegionState{quotasim.Active, quotasim.Active, quotasim.Active, quotasim.Active, quotasim.Retiring, quotasim.Retired})
	a.commit(quotasim.Setting(fmt.Sprint("r", a.IntN(3)), one(a, []uint32{0, 0, 1, 3, 100}), state))
}

// reweigh does that as a window begins, and floods all gates while only some have heard.
func (a *adversary) reweigh() {
	a.sleep()
	a.settle()
	a.setRegion()
	informed := a.gates[:a.IntN(len(a.gates))]
	for range 5 {
		one(a, []func(){a.sealSome, a.announce, a.draw, a.tick, a.tick})()
		for _, g := range informed {
			g.catchUp()
		}
		a.pass(a.upTo(800 * time.Millisecond))
		a.drainOne()
	}
	a.drawAll(one(a, a.names))
}

func TestCountOverspentHistoriesOfRegionsThatAreWeighedAndRetired(t *testing.T) {
	countOverspent(t, movesInHistory/10, (*adversary).setRegion, (*adversary).setRegion, (*adversary).reweigh, (*adversary).reweigh,
		(*adversary).abandon, (*adversary).deploy, (*adversary).seesaw, (*adversary).declare)
}

// openings returns what each gate is dealt of a limit's open window.
func (c *cluster) openings(name int) (units []int64) {
	for _, g := range c.gates {
		opening, _ := c.Ledger.Deal().Opening(c.Ledger.Account(c.accounts[name]), periods[name].At(c.now), g.Table.Incarnation())
		units = append(units, opening)
	}
	return units
}

func TestWeightsDealLaterWindowsAndLeaveTheOpenOne(t *testing.T) {
	c := newCluster(t, "a/gate", "b/gate", "c/gate")
	c.now = periods[perMinute].At(c.now).End
	c.put(perMinute, limit{units: 300})
	c.run(2 * time.Second)
	c.commit(quotasim.Setting("a", 2, quotasim.Active))
	c.commit(quotasim.Setting("c", 0, quotasim.Active))
	for _, want := range [][]int64{{100, 100, 100}, {200, 100, 0}} {
		if c.run(5 * time.Second); !slices.Equal(c.openings(perMinute), want) {
			t.Errorf("the gates open with %v, want %v", c.openings(perMinute), want)
		}
		c.pass(time.Minute)
	}
	if allowed := c.insist(c.gates[2], perMinute); allowed != 300 {
		t.Errorf("by asking, the region of weight 0 got %d", allowed)
	}
}

// insist floods one gate for some seconds.
func (c *cluster) insist(g *gate, name int) (allowed int) {
	for range 20 {
		c.run(500 * time.Millisecond)
		allowed += g.call(name, plenty)
	}
	return allowed
}

func TestARetiredRegionsUnitsGoToTheOthersAtOnce(t *testing.T) {
	c := newCluster(t, "a/gate", "b/gate-0", "b/gate-1")
	c.now = periods[perMinute].At(c.now).End
	c.put(perMinute, limit{units: 300})
	c.run(2 * time.Second)
	spent := c.gates[1].call(perMinute, 20)
	c.commit(quotasim.Setting("b", 1, quotasim.Retiring))
	for len(c.gates) > 1 {
		c.gates[1].stop()
		c.settle()
	}
	if spent += c.insist(c.gates[0], perMinute); spent != 300 {
		t.Errorf("the tenant got %d of 300", spent)
	}
	c.start("b/gate-0")
	c.run(time.Minute)
	if got := c.openings(perMinute); !slices.Equal(got, []int64{300, 0}) {
		t.Errorf("with a gate started in the retired region, the next window opens with %v", got)
	}
}

func TestRetiredRegionsDoNotUseUpTheRoomForRegions(t *testing.T) {
	c := newCluster(t, "a/gate")
	c.put(perMinute, limit{units: 300})
	for i := range 3 * account.MaxRegions {
		region := fmt.Sprint("edge-", i)
		c.commit(quotasim.Setting(region, 2, quotasim.Active))
		g := c.start(region + "/gate")
		c.settle()
		c.pass(70 * time.Second)
		if c.settle(); !slices.Equal(c.openings(perMinute), []int64{100, 200}) {
			t.Fatalf("with %s, the gates open with %v", region, c.openings(perMinute))
		}
		g.kill()
		c.settle()
		c.commit(quotasim.Setting(region, 2, quotasim.Retired))
	}
}
