package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// declare gives a tenant's account a home, and so those that are yet to be made.
func (w *world) declare(tenant int, home string) {
	w.home, w.homes = home, append(w.homes, tenantHome{tenant, home})
	if id := w.policy().limits[tenant].account; id != 0 {
		w.operate(*w.policy(), func(l *ledger.Ledger, _ ledger.Entry) { l.SetHome(id, home) })
	}
}

// leftIn returns what the log says that a region has left of tenant 0's day.
func (w *world) leftIn(name string) int64 {
	record, window := w.Ledger.Long(), day.At(w.now())
	a := record.Account(w.policy().limits[0].account)
	for region, share := range record.Divide(a, window).Shares {
		if record.Region(region).GetName() == name {
			return share - a.Share(window, region).Spent
		}
	}
	return 0
}

// The home may be a region that has no gate, and may change at a window's edge.
func TestNoHistoryWithDeclaredHomesOverspendsOrStrands(t *testing.T) {
	declare := func(a *adversary) {
		tenant, home := a.tenant(), one(a, append([]string{""}, regionNames...)...)
		a.say("tenant %d has its home in %q", tenant, home)
		a.declare(tenant, home)
	}
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		playMoves(t, seed, tell, seed%5 == 0, declare)
	})
}

func TestADeclaredHomeHoldsABurstBeforeAnyCall(t *testing.T) {
	for _, limit := range []int64{10, 100, 2000, 50_000} {
		for _, before := range []string{"north", "", "west"} {
			w := newWorld(t, 1, day, 5, 2)
			w.declare(0, before)
			w.put(0, terms{limit: limit})
			w.run(time.Second)
			w.declare(0, "north")
			w.run(2 * time.Second)
			if left := w.leftIn("north"); left < limit*8/10 {
				t.Errorf("of %d, with the home first in %q: the home has %d", limit, before, left)
			}
			w.run(time.Minute)
			if left := w.leftIn("north"); left < limit*8/10 {
				t.Errorf("of %d, with the home first in %q: after a quiet minute the home has %d", limit, before, left)
			}
			w.leap(day.At(w.now()).End.Add(time.Minute))
			w.run(time.Second)
			if left := w.leftIn("north"); left < limit*8/10 {
				t.Errorf("of %d, with the home first in %q: on the next day the home has %d", limit, before, left)
			}
		}
	}
}

func TestAHomePutsLittleOfAVeryLargeLimitAtRisk(t *testing.T) {
	const limit = 5_000_000
	w := newWorld(t, 1, day, 5, 1)
	w.declare(0, "north")
	w.put(0, terms{limit: limit})
	w.run(time.Second)
	w.named("north/gate-0").allows(100)
	w.run(time.Minute)
	if left := w.leftIn("north"); left < long.MostAtHome || left > long.MostAtHome+limit/100 {
		t.Errorf("the home has %d", left)
	}
}

func TestATenantCanSpendAllOfItsLimitAwayFromItsDeclaredHome(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.declare(0, "north")
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.named("east/gate-0").spends(1000)
}
