package quota_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A gate is ready once it can borrow, so from then on other regions must send units for the calls that it holds.
// In a deploy its only neighbour leaves the roster just then.
func TestWithAWaitABurstPassesAtAGateThatIsNotYetDealt(t *testing.T) {
	for _, p := range []product{{100, 1, 0}, {100, 10, 0}, {100, 60, 0}, {100, 86400, 0}, {10, 1, 100}} {
		for _, deploy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/deploy-%v", p, deploy), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(*heldBursts) {
					if paid := burstAtNewGate(t, p, deploy, *heldSeed+seed, 80); paid != 80 {
						t.Errorf("with seed %d, %d calls of 80 were allowed", *heldSeed+seed, paid)
					}
				}
			})
		}
	}
}

func burstAtNewGate(t *testing.T, p product, deploy bool, seed uint64, calls int) (paid int) {
	w := newWorld(1, &tuning.Default, seed)
	if w.holdFor = *heldWait; p.window() >= time.Hour {
		w.startBrokers()
	}
	w.runTo(2 * time.Second)
	var id uint32
	for range 1 + w.rand.IntN(8) { // so that either gate may be the holder
		id = bucket(p).create(w)
	}
	w.runTo(seconds(10 + 10*w.rand.Float64()))

	region := w.rand.IntN(regions)
	w.startGates(region, 1, &tuning.Default)
	g := w.gates[region][1]
	g.FeedSnapshot(w.Save().Snapshot(nil))
	ready := func() bool { return g.Table.Horizon().Lease > w.time() && g.Holder.CanBorrow(w.instant()) }
	for w.listGates(); !ready() && w.now < time.Minute; {
		w.runTo(w.now + tuning.TickEvery)
	}
	if deploy {
		w.unlist(w.gates[region][0])
	}
	if w.runTo(w.now + seconds(1.5*w.rand.Float64())); g.Holder.Dealt(w.instant()) {
		t.Fatal("the gate is dealt units already")
	}
	for range calls {
		g.call(id, func(o grant.Outcome) {
			if o == grant.Paid {
				paid++
			}
		})
	}
	w.runTo(w.now + 2*time.Second)
	return paid
}

// unlist takes a gate out of the roster. It goes on running, as one that lends before it stops does.
func (w *world) unlist(leaver *gate) {
	presence := new(nodev1.Presence)
	for _, g := range slices.Concat(w.gates[:]...) {
		if g != leaver {
			presence.Gates = append(presence.Gates, g.Row())
		}
	}
	w.commit(quotasim.Applying(&nodev1.QuotaCommand{Presence: presence}))
}
