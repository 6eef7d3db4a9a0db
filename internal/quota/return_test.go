package quota_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// kill ends a region's gates. The log finds out once their keeper has been silent for 2 s.
func (w *world) kill(region int) {
	for _, g := range w.gates[region] {
		g.dead = true
	}
	w.gates[region] = nil
	w.after(2200*time.Millisecond, w.listGates)
}

// revive starts new gates in a region.
func (w *world) revive(region, count int) {
	w.startGates(region, count, &tuning.Default)
	for _, g := range w.gates[region] {
		g.FeedSnapshot(w.Save().Snapshot(nil))
	}
	w.listGates()
}

// playReturn is the tenant "second" of lab/scenarios/quota/dead-region.yaml. It returns the percentage of its
// calls that was allowed in the worst second, from 10 s after the region's death until 10 s after it started again.
func playReturn(seed uint64) float64 {
	const (
		rate, nearest, dying       = 800, 0, 2
		dies, settled, starts, end = 25, 35, 85, 95 // seconds
	)
	w := newWorld(2, &tuning.Default, seed)
	w.runTo(time.Second)
	id := w.create(account.Terms{Period: 1, Limit: 1000})
	w.after(dies*time.Second-w.now, func() { w.kill(dying) })
	w.after(starts*time.Second+seconds(w.rand.Float64())-w.now, func() { w.revive(dying, 2) })

	var calls, allowed [end]float64
	for at := 2 * time.Second; at < end*time.Second; at += seconds(w.rand.ExpFloat64() / rate) {
		w.runTo(at)
		region, i := []int{0, 0, 0, 1, 1, 2, 2, 2, 3, 4}[w.rand.IntN(10)], w.rand.IntN(2)
		if len(w.gates[region]) == 0 || !w.gates[region][i].Holder.Dealt(w.instant()) {
			region = nearest
		}
		second := at / time.Second
		calls[second]++
		w.gates[region][i].call(id, func(outcome grant.Outcome) {
			if outcome == grant.Paid {
				allowed[second]++
			}
		})
	}
	for i := range allowed {
		allowed[i] *= 100 / calls[i]
	}
	return slices.Min(allowed[settled:])
}

// Chance alone takes about one run in 250 under the scenario's bar, and any change to the tuning changes which.
// So the test counts such runs. journal/decisions/quota-joining.md has the rate without each of the rules that keep it low.
func TestARegionThatReturnsHasUnitsForItsCalls(t *testing.T) {
	const runs, mostUnder, bar = 60, 2, 98
	var under []float64
	for seed := range uint64(runs) {
		if worst := playReturn(seed); worst < bar {
			under = append(under, worst)
		}
	}
	if len(under) > mostUnder {
		t.Errorf("in %d of %d runs, the worst second allowed under %d%% of its calls: %.1f", len(under), runs, bar, under)
	}
}
