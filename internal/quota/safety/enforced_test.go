package safety

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// shadowCalls are some units that a shadow allowed, at a gate that had the log up to an index.
type shadowCalls struct {
	index uint64
	units int64
}

// checkEnforced is told of the units that a gate has just allowed. If those name an enforced limit, all of the window's allows must
// fit it, a shadow's included. A lowering has 5 s to take hold, and an enforcement has none. Other gates may be ahead, and go by a later limit.
func (g *gate) checkEnforced(name int, units int64) {
	g.t.Helper()
	w := window{name, periods[name].At(g.now.Add(g.skew)).Start}
	if g.noteClock(); units == 0 || g.log[1].inFormat8 || g.hadWrongClock {
		return
	}
	if g.log[g.index].limits[name].shadow {
		if g.Ledger.Deal().Latest().Find(g.Table.Incarnation()) != nil && g.Table.HasSpent(g.log[g.index].limits[name].account, periods[name].At(w.start)) {
			g.shadowed[w] = append(g.shadowed[w], shadowCalls{g.index, units})
		}
		return
	}
	if w.start <= g.earlyFarewell.Add(account.Lead) {
		return
	}
	first := g.index
	for first > 0 && !g.log[first-1].limits[name].shadow && g.now.Sub(g.log[first].at) < loweringHoldsAfter {
		first--
	}
	for first > 0 && g.log[first].limits[name].account == 0 && !g.log[first-1].limits[name].shadow { // to put a limit back lower is to lower it
		first--
	}
	most, shadowed := int64(0), int64(0)
	for i := first; i <= g.last(); i++ {
		most = max(most, g.log[i].limits[name].units)
	}
	for _, calls := range g.shadowed[w] {
		if calls.index < g.index {
			shadowed += calls.units
		}
	}
	if allowed := g.named[w] + units + shadowed; allowed > most {
		g.t.Fatalf("overspent: %s took a window of %d s to %d units of %d, of which a shadow had allowed %d", g.name, periods[name], allowed, most, shadowed)
	}
}

// noteClock is called when a gate hears of an edit or takes a call. Only clocks tell it which windows an edit bears on, and from when.
func (g *gate) noteClock() { g.hadWrongClock = g.hadWrongClock || g.skew.Abs() >= tolerance }

func TestCountOverspentHistoriesOfShadowsAndStops(t *testing.T) {
	countOverspent(t, movesInHistory/16, (*adversary).enforce, (*adversary).enforce, (*adversary).enforce, (*adversary).enforce)
}

// enforce has a shadow count some calls, and enforces it while gates stop and frames are lost.
func (a *adversary) enforce() {
	a.farewellsWait = true
	name := one(a, a.names)
	for _, shadow := range []bool{true, false} {
		a.put(name, limit{units: one(a, []int64{100, 1100, 4000}), shadow: shadow})
		for range 4 {
			one(a, []func(){a.settle, a.settle, a.feed, a.send, a.tick, a.lend, a.draw, a.replace, a.misdeliver, a.rarely(a.desert)})()
			one(a, a.gates).call(name, one(a, []int{20, 500}))
		}
	}
	a.run(2 * time.Second)
	a.drawAll(name)
}

// Calls come just before and just after each edit. Frames between gates that all hear the log are held back for any time, or lost.
func TestNoHistoryOfLateMessagesPassesATightenedLimit(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+2**forecasts; seed++ {
		story := ""
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playLateMessages(t, seed, &story) }); failure != "" {
			t.Errorf("seed %d: %s%s", seed, failure, story)
		}
	}
}

func playLateMessages(t quotasim.Tester, seed uint64, story *string) {
	r := rand.New(rand.NewPCG(seed, 52))
	c := newCluster(t, drawGates(r)...)
	c.farewellsWait = true
	note := func(format string, args ...any) {
		*story += fmt.Sprintf("\n%v: ", c.now.Sub(midnight)) + fmt.Sprintf(format, args...)
	}
	name := one(r, []int{perSecond, perTenSeconds, perMinute, perHalfHour, perHalfHour})
	edit := func(shadow bool) {
		l := limit{units: one(r, []int64{100, 500, 1500, 4000}), shadow: shadow}
		if note("%+v", l); c.limits[name].account != 0 && r.IntN(2) == 0 {
			c.putLimitInPlan(name, l)
		} else {
			c.put(name, l)
		}
	}
	var late []custody.Parcel
	heal := func() {
		note("%d late frames come", len(late))
		c.frames, c.loses, late = append(c.frames, late...), nil, nil
	}
	delay := func() {
		to, oneIn := regionOf(one(r, c.gates).name), one(r, []int{1, 1, 3})
		note("one in %d frames to %s is held back", oneIn, to)
		c.loses = func(p custody.Parcel) bool {
			held := regionOf(p.To.Name) == to && r.IntN(oneIn) == 0
			if held && r.IntN(4) > 0 {
				late = append(late, p)
			}
			return held
		}
	}
	restart := func() {
		g := one(r, c.gates)
		note("%s restarts", g.name)
		g.leaving = true
		c.settle()
		g.stop()
		c.start(g.name)
		c.settle()
	}
	moves := []func(){func() { edit(r.IntN(3) == 0) }, func() { c.run(time.Duration(r.IntN(6000)) * time.Millisecond) }, heal}
	for _, fault := range []func(){delay, delay, restart, func() { one(r, c.gates).takeSnapshot() }} {
		if r.IntN(2) == 0 {
			moves = append(moves, fault)
		}
	}
	edit(r.IntN(4) > 0)
	c.run(3 * time.Second)
	for range 20 {
		one(r, moves)()
		for range r.IntN(4) {
			g := one(r, c.gates)
			if r.IntN(2) == 0 {
				g.catchUp()
			}
			note("%s allows %d", g.name, g.call(name, one(r, []int{1, 20, 20, 150, 600})))
			c.run(time.Duration(r.IntN(3)) * 150 * time.Millisecond)
		}
	}
	if heal(); name != perHalfHour {
		return
	}
	edit(false)
	c.run(10 * time.Second)
	c.spendEverywhere(15 * time.Second)
	w := window{name, periods[name].At(c.now).Start}
	spent := c.named[w]
	for _, calls := range c.shadowed[w] {
		spent += calls.units
	}
	if spent < c.limits[name].units {
		t.Fatalf("stranded: a window of %d ended at %d", c.limits[name].units, spent)
	}
}
