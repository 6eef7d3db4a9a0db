package safety

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// declare gives a limit a home, which may be a region that has never had a gate, or takes its home away.
func (a *adversary) declare() {
	id, home := a.limits[one(a, a.names)].account, one(a, []string{"", "", "r0", "r1", "r2", "r7"})
	if id != 0 && !a.inFormat8 {
		a.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.SetHome(id, home) })
	}
}

// rehome changes whether windows are dealt whole, so near an edge that only the seal says which way the next is dealt.
// Meanwhile all that can take from a reserve does so: draws, newcomers, a region that returns, and the heirs of those.
func (a *adversary) rehome() {
	name := one(a, []int{perMinute, perMinute, perHalfHour})
	a.names = []int{name}
	resize := func() {
		if units := one(a, []int64{1100, 2500, 4000}); a.IntN(3) == 0 {
			a.putInPlan(name, units)
		} else {
			a.put(name, limit{units: units})
		}
	}
	region := fmt.Sprintf("r%d/", a.IntN(3))
	leave := func() {
		for _, g := range slices.Clone(a.gates) {
			if strings.HasPrefix(g.name, region) && len(a.gates) > 1 {
				g.stop()
				a.deliverAll()
			}
		}
	}
	arrive := func() {
		if len(a.gates) < 10 {
			a.start(fmt.Sprint(region, "gate-", a.IntN(4))).catchUp()
			a.command(presence(a.gates...))
		}
	}
	hear := func() {
		for _, g := range a.gates {
			if a.IntN(4) > 0 {
				g.catchUp()
			}
		}
		a.drain(name)
	}
	change := func() { one(a, []func(){a.stand, a.stand, a.declare})() }

	a.put(name, limit{units: one(a, []int64{2500, 4000, 4000})})
	one(a, []func(){leave, change, a.tick})()
	a.settle()
	a.now = periods[name].At(a.now.Add(10 * time.Second)).End.Add(-a.upTo(account.Lead + 2*time.Second))
	a.settle()
	lag := a.lag
	a.lag = one(a, []time.Duration{0, 3 * time.Second})
	change()
	a.lag = one(a, []time.Duration{0, a.lag})
	for range 6 + a.IntN(20) {
		one(a, []func(){change, hear, hear, hear, a.draw, a.draw, arrive, a.replace, a.lend, a.send, a.reload, a.rarely(a.sealSome), a.rarely(resize), a.rarely(a.restartKeeper)})()
		a.pass(a.upTo(600 * time.Millisecond))
	}
	a.lag = lag
	a.seal(a.last())
	hear()                    // before any gate that the seal has left in debt can collect it
	for range 1 + a.IntN(3) { // a raise now pins the window, if a gate has gone
		a.run(3 * time.Second)
		a.drawAll(name)
		one(a, []func(){resize, resize, arrive, change})()
	}
	a.run(3 * time.Second)
	a.drawAll(name)
}

func TestCountOverspentHistoriesOfHomes(t *testing.T) {
	countOverspent(t, movesInHistory/100, slices.Repeat([]func(*adversary){(*adversary).rehome}, 20)...)
}

// Whichever of two standings deals a window whole, nothing may be drawn until the seal has chosen between them.
func TestNothingIsDrawnOfAWindowThatMayYetBeDealtWhole(t *testing.T) {
	for name, test := range map[string]struct {
		before, after uint32        // the standings' Bursts
		lead, lag     time.Duration // the change comes so long before the window, while the log's time is so far behind
	}{
		"a home that comes in time":    {before: 0, after: 1, lead: account.Lead + time.Second},
		"a home that is left too late": {before: 1, after: 0, lead: time.Second, lag: account.Lead},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "east/gate", "west/gate")
			east, west := c.gates[0], c.gates[1]
			stand := func(bursts uint32) {
				c.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: 1, Weights: []byte{255, 5}, Bursts: bursts}}})
			}
			c.put(perMinute, limit{units: 4000})
			stand(test.before)
			c.settle()
			w := periods[perMinute].At(c.now.Add(2 * time.Minute))
			c.now, c.lag = w.Start.Add(-test.lead), test.lag
			c.settle()
			stand(test.after)

			c.now, c.lag = w.Start.Add(time.Second), 0
			c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: west.Table.Incarnation(), Account: 1, End: int64(w.End), Units: plenty}}})
			west.catchUp()
			allowed := west.call(perMinute, plenty)
			c.seal(c.last())
			east.catchUp()
			west.catchUp()
			if allowed += c.drain(perMinute); allowed != 4000 {
				t.Errorf("%d calls of 4000 were allowed", allowed)
			}
		})
	}
}

// A lowering is paid from the reserve first, and a newcomer begins with a seat in it. A window with a home has no reserve.
func TestEditsAndFaultsEndExactlyAtAHome(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		home, _, _ := strings.Cut(w.gates[w.IntN(len(w.gates))].name, "/")
		w.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.SetHome(1, home) })
		w.settle()
		next := periods[perHalfHour].At(periods[perHalfHour].At(w.now).End)
		w.now = next.Start.Add(100 * time.Millisecond)
		if w.settle(); !w.Ledger.Account(1).Expected(next).Whole() {
			t.Fatal("the home did not come into force")
		}
		for _, g := range w.gates {
			w.bear(g)
		}
		faults := []func(){w.crash, w.cut, w.pause, w.stopOne, w.raise, w.editAtRandom}
		return faults[w.IntN(2):] // with no crash, no unit may be lost either
	})
}
