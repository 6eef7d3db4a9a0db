package quota_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/lab/knownbug"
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

// With these seeds the old gate asks other regions for units, and has left the roster by the time that they come.
func TestAFormerHolderTellsTheNextOfUnitsThatItFetched(t *testing.T) {
	for _, seed := range []uint64{150, 412, 450} {
		if paid := burstAtNewGate(t, product{100, 1, 0}, true, seed, 80); paid != 80 {
			t.Errorf("with seed %d, %d calls of 80 were allowed", seed, paid)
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
	g := w.addGate(region)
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

// After a deploy, one gate has inherited all of the region's units, and was dealt none of them. The holder must ask it before it refuses a call.
func TestABurstPassesAtAHomeWhoseGatesHaveAllRestarted(t *testing.T) {
	t.Parallel()
	for _, period := range []account.Period{10, 60, 600} {
		burstsAfterADeploy(t, period, *heldBursts)
	}
}

func TestABurstPassesAtAHomeWithANewGateOnAWindowOfASecond(t *testing.T) {
	if knownbug.Shows(t, "ready-before-dealt", `[67]\d calls of 80 were allowed`) {
		return
	}
	burstsAfterADeploy(t, 1, 200)
}

func burstsAfterADeploy(t *testing.T, period account.Period, bursts int) {
	const home = 3
	for seed := *heldSeed; seed < *heldSeed+uint64(bursts); seed++ {
		m := merchant{world: newWorld(1, &tuning.Default, seed)}
		m.runTo(10 * time.Second)
		for range 1 + m.rand.IntN(8) {
			m.account = m.create(account.Terms{Period: period, Limit: 100, Home: "r3"})
		}
		m.rest(time.Second)
		m.addGate(home)
		m.stopFirstGate(home)
		m.addGate(home)
		m.runTo(m.now + seconds(4*m.rand.Float64()))
		if paid := m.burst(home, 80); paid != 80 {
			t.Fatalf("with seed %d and a window of %d s, %d calls of 80 were allowed", seed, period, paid)
		}
	}
}

// addGate starts a gate beside others, and returns once it is ready.
func (w *world) addGate(region int) *gate {
	w.startGates(region, 1, &tuning.Default)
	g := w.gates[region][len(w.gates[region])-1]
	g.FeedSnapshot(w.Save().Snapshot(nil))
	ready := func() bool { return g.Table.Horizon().Lease > w.time() && g.Holder.CanBorrow(w.instant()) }
	for w.listGates(); !ready() && w.now < time.Minute; {
		w.runTo(w.now + tuning.TickEvery)
	}
	return g
}

// stopFirstGate has a region's oldest gate lend until it is dealt nothing, and then hand over.
func (w *world) stopFirstGate(region int) {
	g := w.gates[region][0]
	tendLinks := func() {
		for _, other := range w.gates[region] {
			other.do(other.TendLinks)
		}
	}
	g.Leaving = true
	tendLinks()
	for w.unlist(g); !g.Holder.DealtOut(w.instant()) && w.now < time.Minute; {
		w.runTo(w.now + tuning.TickEvery)
	}
	g.do(g.HandOver)
	w.runTo(w.now + 100*time.Millisecond)
	g.dead, g.unlinked, w.gates[region] = true, true, w.gates[region][1:]
	tendLinks()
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
