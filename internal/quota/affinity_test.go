package quota_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/route"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/affinity"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A routedWorld is a world whose keepers judge the gates' tallies, and whose calls go where a proxy sends them.
type routedWorld struct {
	*world
	tenants []tenant
	first   uint32 // the account of the first tenant
	calls   []call // those still to be made
	spent   map[[2]uint32]int64
}

func newRoutedWorld(tenants []tenant, gates int, end time.Duration) *routedWorld {
	w := &routedWorld{world: newWorld(gates, &tuning.Default, 1), tenants: tenants, spent: map[[2]uint32]int64{}}
	for region, gates := range w.gates {
		judge := new(affinity.Judge)
		w.every(0, 200*time.Millisecond, func() {
			for _, g := range gates {
				if tally := g.Holder.TakeTally(w.instant()); tally == nil {
					continue
				} else if owners := judge.Hear(w.Ledger.Deal().Latest(), g.Table.Incarnation(), tally); owners != nil {
					w.propose(region, &nodev1.QuotaCommand{Owners: owners})
				}
			}
		})
	}
	w.runTo(time.Second)
	var terms []account.Terms
	for i, t := range tenants {
		terms, w.calls = append(terms, account.Terms{Period: t.period, Limit: t.limit}), append(w.calls, t.calls(w.rand, i, 2*time.Second, end)...)
	}
	w.first = w.create(terms...)
	slices.SortStableFunc(w.calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	return w
}

// A proxy chooses the gate for a call to an account.
type proxy func(*account.Account) int

func (w *routedWorld) anyGate(*account.Account) int { return w.rand.IntN(len(w.gates[0])) }

// byShard routes as the Go client does, over gates whose addresses begin with the given text.
func (w *routedWorld) byShard(addresses string) proxy {
	var all []string
	for i := range w.gates[0] {
		all = append(all, fmt.Sprint(addresses, i))
	}
	router := route.NewRouter(all)
	return func(a *account.Account) int { return router.Route(route.TagOf(fmt.Sprint("tenant-", a.ID)), 0)[0] }
}

type routedResult struct {
	allowed, waited float64 // in percent, of what one central counter allows and of all calls
	records         int     // inside regions
	rosters         uint64  // that were made
}

// playTo makes the calls up to a time. It fails the test if a window is overspent.
func (w *routedWorld) playTo(t *testing.T, end time.Duration, choose proxy) routedResult {
	var calls, central, allowed, waited float64
	before, roster := w.counts(), w.Ledger.Deal().Latest().Number
	for ; len(w.calls) > 0 && w.calls[0].at < end; w.calls = w.calls[1:] {
		c := w.calls[0]
		w.runTo(c.at)
		a := w.Ledger.Account(w.first + uint32(c.tenant))
		if calls++; c.central {
			central++
		}
		asked := w.gates[c.region][choose(a)]
		g := asked.ownerOf(a.ID)
		waiting := len(g.waiting)
		g.callHere(a.ID, func(outcome grant.Outcome) {
			if window := [2]uint32{a.ID, a.Period.Number(w.time())}; outcome == grant.Paid {
				if allowed, w.spent[window] = allowed+1, w.spent[window]+1; w.spent[window] > a.Limit {
					t.Fatalf("account %d was overspent at %v", a.ID, w.now)
				}
			}
		})
		if len(g.waiting) > waiting || g != asked {
			waited++
		}
	}
	after := w.counts()
	return routedResult{
		allowed: 100 * allowed / central, waited: 100 * waited / calls,
		records: after.regionRecords - before.regionRecords, rosters: w.Ledger.Deal().Latest().Number - roster,
	}
}

// someOfPlans returns tenants like those of the benchmark, with from 2 to 30 calls a second.
func someOfPlans(n int) (tenants []tenant) {
	for i := range n {
		t := tenant{limit: 25, period: 1, rate: 2 + 28*float64(i*i)/float64(n*n), place: home}
		if t.rate >= 20 {
			t.limit = 100
		}
		tenants = append(tenants, t)
	}
	return tenants
}

func (w *routedWorld) ownedShards() (shards int) {
	roster := w.Ledger.Deal().Latest()
	for _, g := range roster.Gates {
		shards += roster.OwnedBy(g.Incarnation)
	}
	return shards
}

func TestRoutedCallsDoNotWait(t *testing.T) {
	for _, gates := range []int{2, 4, 20} {
		t.Run(fmt.Sprint(gates, " gates"), func(t *testing.T) {
			t.Parallel()
			w := newRoutedWorld(someOfPlans(100), gates, 190*time.Second)
			settles := func(from time.Duration, choose proxy) {
				w.playTo(t, from+75*time.Second, choose)
				r := w.playTo(t, from+95*time.Second, choose)
				if t.Logf("%+v", r); r.waited >= 0.1 || r.allowed < 99 || r.rosters > regions {
					t.Fail()
				}
			}
			settles(0, w.byShard("10.0.0."))
			settles(95*time.Second, w.byShard("10.0.1.")) // another kind of proxy takes over
		})
	}
}

func TestNoShardIsOwnedUnlessCallsAreRoutedByShard(t *testing.T) {
	slow := slices.Repeat([]tenant{{limit: 25, period: 1, rate: 0.3, place: home}}, 500)
	for name, c := range map[string]struct {
		tenants []tenant
		proxy   func(*routedWorld) proxy
	}{
		"at random":         {someOfPlans(100), func(w *routedWorld) proxy { return w.anyGate }},
		"slowly, at random": {slow, func(w *routedWorld) proxy { return w.anyGate }},
		"in clumps":         {slices.Repeat([]tenant{{limit: 25, period: 1, rate: 1.5, place: clumps}}, 300), func(w *routedWorld) proxy { return w.anyGate }},
		"four in five to one gate": {someOfPlans(100), func(w *routedWorld) proxy {
			return func(*account.Account) int { return w.rand.IntN(5) / 4 }
		}},
		"avoiding one gate for a while": {someOfPlans(100), func(w *routedWorld) proxy {
			return func(a *account.Account) int {
				if w.now > 11*time.Second && w.now < 34*time.Second {
					return 0
				}
				return w.anyGate(a)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRoutedWorld(c.tenants, 2, time.Minute)
			if r := w.playTo(t, time.Minute, c.proxy(w)); r.rosters > 0 {
				t.Errorf("%d rosters were made", r.rosters)
			}
		})
	}
}

func TestAnAccountIsScatteredWhileItsCallsLandAnywhere(t *testing.T) {
	w := newRoutedWorld(someOfPlans(100), 4, 130*time.Second)
	routed, stray := w.byShard("10.0.0."), w.first+95 // whose home is region 0
	w.playTo(t, 30*time.Second, routed)
	scattered := func() (ids []uint32) {
		for id := w.first; id < w.Ledger.NextID(); id++ {
			if w.Ledger.Account(id).Latest().ScatteredIn(0) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	w.playTo(t, 50*time.Second, func(a *account.Account) int {
		if a.ID == stray {
			return w.anyGate(a)
		}
		return routed(a)
	})
	if got := scattered(); !slices.Equal(got, []uint32{stray}) {
		t.Errorf("accounts %v are scattered, and not only %d", got, stray)
	}
	if w.playTo(t, 110*time.Second, routed); len(scattered()) > 0 {
		t.Errorf("accounts %v were not gathered again", scattered())
	}
	if w.playTo(t, 130*time.Second, w.anyGate); w.ownedShards() > 0 {
		t.Errorf("routing has stopped, and %d shards have owners", w.ownedShards())
	}
}
