package escrow_test

import (
	"fmt"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/escrow"
)

// refusing returns how long after a fault some tenants at 80% of their limits last got less than 98% of a window.
func refusing(t *testing.T, fault func(*world)) (longest time.Duration) {
	for phase := 0 * ms; phase < second; phase += 250 * ms {
		w := newWorld(t, 1, 2, 2)
		w.eager = true
		tenants := alike(2, tenant{limit: 1000, seconds: 1, rate: 800, from: -10 * second, mix: always(usual...)})
		w.serve(tenants...)
		w.at(3*second+phase, func() { fault(w) })
		w.runTo(14 * second)
		for n := 3; n < 14; n++ {
			if w.admitted(tenants, n, n+1) < .98 {
				longest = max(longest, time.Duration(n+1-3)*second-phase)
			}
		}
	}
	return longest
}

func TestAnHeirTakesOverWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, election := range []time.Duration{0, 1500 * ms} {
		got := refusing(t, func(w *world) { w.keepers[0].up, w.electedAt = false, w.now+election })
		if t.Logf("with an election of %v, calls were refused for %v", election, got); got > 3*second || got == 0 {
			t.Fail()
		}
	}
}

func TestTheDeathOfAnHeirRefusesNothing(t *testing.T) {
	t.Parallel()
	want(t, "refused for", refusing(t, func(w *world) { w.keepers[regions].up = false }), 0)
}

// TestTheBoundHoldsWhenTheLivingAreInherited has each region's keepers lose touch, or hear the log
// late, while its gates go back and forth between them. So each keeps claiming the other's shares.
func TestTheBoundHoldsWhenTheLivingAreInherited(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, a := withHeirs(t, seed, "api")
			w.every(ms, func() { pick(w, w.gates).check(pick(w, tenants), a.count) })
			w.every(100*ms, w.quarrel)
			w.runTo(30 * second)
			if a.check(); w.bequests() < 10 {
				t.Errorf("only %d bequests were claimed", w.bequests())
			}
		})
	}
}

// TestTheBoundHoldsForHeirsThroughEveryFault adds every other fault to those quarrels, and has the log
// give a new run to a process that goes on running.
func TestTheBoundHoldsForHeirsThroughEveryFault(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, a := withHeirs(t, seed, "l0")
			storm := func(every time.Duration, do func()) {
				w.every(every, func() {
					if w.now < 20*second {
						do()
					}
				})
			}
			w.every(2*ms, func() { pick(w, w.gates).check(pick(w, tenants), a.count) })
			storm(100*ms, w.quarrel)
			storm(400*ms, w.fault)
			storm(2*second, func() { pick(w, w.keepers).beginAgain() })
			w.runTo(30 * second)
			if a.check(); w.bequests() == 0 {
				t.Error("no bequest was claimed")
			}
			w.agree()
		})
	}
}

// withHeirs returns a watched world with two or three keepers a region, and a limit for every tenant.
func withHeirs(t *testing.T, seed uint64, limit string) (*world, *auditor) {
	w := newWorld(t, seed, 2+int(seed%2), 2)
	w.eager, w.sloppy = true, true
	a := watch(w)
	for _, tenant := range tenants {
		w.edit(put(&tollgatev1.Limit{Tenant: tenant, Name: limit, Limit: 60, WindowSeconds: 1}))
	}
	return w, a
}

func (w *world) bequests() (claimed int) {
	for _, e := range w.log {
		claimed += len(e.moves.GetBequests())
	}
	return claimed
}

func (k *keeper) beginAgain() {
	if k.running() && k.run != 0 {
		k.run = uint64(len(k.log) + 1)
		k.commit(entry{Entry: escrow.Entry{Member: k.name, Run: k.run}})
	}
}

func (w *world) quarrel() {
	k, g := pick(w, w.keepers), pick(w, w.gates)
	mend := func(do func()) { w.after(w.upTo(4*second), do) }
	switch w.rand.IntN(8) {
	case 0:
		k.deaf = true
		mend(func() { k.deaf = false })
	case 1, 2:
		k.estranged = true
		mend(func() { k.estranged = false })
	default:
		g.favourite = w.rand.IntN(len(w.keepers) / regions)
	}
}
