package quota_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

var ownersTable = flag.Int("owners", 0, "print the table of journal/decisions/owners.md, for so many gates a region")

// An ownedResult is what came of the calls of some seconds.
type ownedResult struct{ calls, central, allowed, hopped, waited, records float64 }

func (r ownedResult) String() string {
	return fmt.Sprintf("%.2f%% allowed, %.0f short, %.1f%% hopped, %.2f%% waited, %.3f records a call",
		100*r.allowed/r.central, r.central-r.allowed, 100*r.hopped/r.calls, 100*r.waited/r.calls, r.records/r.calls)
}

const firstCallAt, faultAt = 2 * time.Second, 12400 * time.Millisecond

// playOwned sends calls to random gates, which pass them on to owners. It returns a result for each 10 s from the first call.
// Any fault strikes region 0 just after the first of those.
func playOwned(t *testing.T, tenants []tenant, gates, spans int, fault func(*world)) []ownedResult {
	const span = 10 * time.Second
	w, end := newWorld(gates, &tuning.Default, 1), firstCallAt+time.Duration(spans)*span
	w.runTo(time.Second)
	var terms []account.Terms
	var calls []call
	for i, t := range tenants {
		terms, calls = append(terms, account.Terms{Period: t.period, Limit: t.limit}), append(calls, t.calls(w.rand, i, firstCallAt, end)...)
	}
	first := w.create(terms...)
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	if fault != nil {
		w.after(faultAt-w.now, func() { fault(w) })
	}
	results, spent, counted := make([]ownedResult, spans), map[[2]uint32]int64{}, counts{}
	for i := range results {
		w.after(firstCallAt+time.Duration(i+1)*span-w.now, func() {
			now := w.counts()
			results[i].waited, results[i].records, counted = float64(now.waits-counted.waits), float64(now.regionRecords-counted.regionRecords), now
		})
	}
	for _, c := range calls {
		w.runTo(c.at)
		a, r, g := w.Ledger.Account(first+uint32(c.tenant)), &results[(c.at-firstCallAt)/span], w.servingGate(int(c.region))
		if r.calls++; c.central {
			r.central++
		}
		owner := g.ownerOf(a.ID)
		if owner != g {
			r.hopped++
		}
		owner.callHere(a.ID, func(outcome grant.Outcome) {
			if window := [2]uint32{a.ID, a.Period.Number(w.time())}; outcome == grant.Paid {
				if r.allowed, spent[window] = r.allowed+1, spent[window]+1; spent[window] > a.Limit {
					t.Fatalf("account %d was overspent at %v", a.ID, w.now)
				}
			}
		})
	}
	w.runTo(end + time.Second/5)
	return results
}

// servingGate returns any of a region's gates that a proxy would use.
func (w *world) servingGate(region int) *gate {
	for {
		if g := w.gates[region][w.rand.IntN(len(w.gates[region]))]; !g.dead && !g.Leaving && g.Holder.Me() != nil {
			return g
		}
	}
}

// relist tells the log which gates serve.
func (w *world) relist() {
	presence := new(nodev1.Presence)
	for _, g := range slices.Concat(w.gates[:]...) {
		if !g.dead && !g.Leaving {
			presence.Gates = append(presence.Gates, g.Row())
		}
	}
	w.propose(0, &nodev1.QuotaCommand{Presence: presence})
}

func (w *world) tendLinks() {
	for _, g := range w.gates[0] {
		g.do(g.TendLinks)
	}
}

func (w *world) killOwner() {
	w.gates[0][0].dead, w.gates[0][0].unlinked = true, true
	w.tendLinks()
	w.relist()
}

func (w *world) stopOwner() {
	g := w.gates[0][0]
	g.Leaving = true
	w.tendLinks()
	w.relist()
	w.after(4*time.Second, func() { g.do(g.HandOver) })
	w.after(5*time.Second, w.killOwner)
}

func (w *world) addOwner() {
	w.startGates(0, 1, &tuning.Default)
	g := w.gates[0][len(w.gates[0])-1]
	g.FeedSnapshot(w.Save().Snapshot(nil))
	w.after(500*time.Millisecond, w.relist) // once it has a lease
}

func TestOwnersNeedNothingLearntAndComeAndGoAtNoCost(t *testing.T) {
	tenants, _ := plans(400, home)
	for name, c := range map[string]struct {
		fault func(*world)
		least float64
	}{"a join": {(*world).addOwner, 0.997}, "a clean stop": {(*world).stopOwner, 0.997}, "a kill": {(*world).killOwner, 0.98}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := playOwned(t, tenants, 20, 2, c.fault)
			if cold := r[0]; cold.allowed < 0.99*cold.central || cold.waited > 0.1*cold.calls {
				t.Errorf("from cold: %v", cold)
			}
			if r[1].allowed < c.least*r[1].central {
				t.Errorf("after it: %v", r[1])
			}
		})
	}
}

func TestPrintOwnersTable(t *testing.T) {
	if *ownersTable == 0 {
		t.Skip("give -owners")
	}
	tenants, _ := plans(40, home)
	longer := slices.Clone(tenants)
	for i := range longer {
		longer[i].period, longer[i].limit = 20, 20*longer[i].limit
	}
	for name, c := range map[string]struct {
		tenants []tenant
		fault   func(*world)
	}{"none": {tenants, nil}, "join": {tenants, (*world).addOwner}, "stop": {tenants, (*world).stopOwner}, "kill": {tenants, (*world).killOwner}, "windows of 20 s": {longer, nil}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := playOwned(t, c.tenants, *ownersTable, 2, c.fault)
			fmt.Printf("%s: cold %v; then %v\n", name, r[0], r[1])
		})
	}
}

func TestASmallLongLimitIsLentOnlyToItsOwners(t *testing.T) {
	w := newWorld(9, &tuning.Default, 1)
	w.startBrokers()
	w.runTo(3 * time.Second)
	a := w.Ledger.Account(w.create(account.Terms{Period: 24 * 60 * 60, Limit: 1_000_000}))
	const calls = 100
	paid := 0
	for range calls {
		w.runTo(w.now + time.Second)
		w.servingGate(0).call(a.ID, func(outcome grant.Outcome) {
			if outcome == grant.Paid {
				paid++
			}
		})
	}
	if w.runTo(w.now + time.Second); paid != calls {
		t.Errorf("%d calls of %d were allowed", paid, calls)
	}
	for _, g := range slices.Concat(w.gates[:]...) {
		if units, isOwner := g.Table.Position(a.ID, a.Period.At(w.time())).Units, g.OwnerOf(a.ID, a.Shard) == g.Process; units > 0 != isOwner {
			t.Errorf("%s has %d units, and is the owner: %v", g.Self().Name, units, isOwner)
		}
	}
}
