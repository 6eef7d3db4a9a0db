package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// The tenant is refused in one region until the window ends, and then makes no call. Whatever that region holds, its death would forfeit.
func TestARegionThatRefusesATenantGathersAtMostItsUsualPartOfTheNextWindow(t *testing.T) {
	const limit, most, period = 100, 60, account.Period(60)
	for seed := range uint64(10) {
		w := newWorld(2, &tuning.Default, seed)
		w.runTo(time.Second)
		id := w.create(account.Terms{Period: period, Limit: limit})
		next := period.At(w.time().Add(2 * period.Duration()))
		edge, rate := w.now+next.Start.Sub(w.time()), float64(5+10*seed)
		for at := 2 * time.Second; at < edge-100*time.Millisecond; at += seconds(w.rand.ExpFloat64() / rate) {
			w.runTo(at)
			w.gates[0][w.rand.IntN(2)].call(id, func(grant.Outcome) {})
		}
		w.runTo(edge)
		var held int64
		for _, g := range w.gates[0] {
			held += g.Table.Holding(id, next).Units
		}
		if held > most {
			t.Errorf("at %g calls a second, the region holds %d of %d units as the window begins", rate, held, limit)
		}
	}
}
