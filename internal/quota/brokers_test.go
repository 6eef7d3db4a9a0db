package quota_test

import (
	"fmt"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// This file adds long windows to a world: a keeper for each region, which becomes its broker, and a spender in each gate.

type keeper struct {
	*quotasim.Process
	host
}

// startBrokers must come before the world has run.
func (w *world) startBrokers() {
	for region, gates := range w.gates {
		k := &keeper{host: host{w, region}}
		k.Process = quotasim.NewKeeper(k, fmt.Sprintf("r%d/keeper", region), w.rand.Uint64()|1)
		w.keepers[region] = k
		w.processes[k.Self().Incarnation] = k.Process
		w.every(0, broker.Heartbeat, func() { k.Submit(new(nodev1.QuotaCommand)) })
		w.every(0, broker.Tick, func() {
			k.do(func() { k.Work(w.instant()) })
			for _, g := range gates {
				g.Work(w.instant())
				g.wakeCalls()
				g.SendMarks()
			}
		})
	}
}

func (k *keeper) do(f func()) {
	f()
	k.SendMarks()
}

func (k *keeper) Send(to *quotasim.Process, m quotasim.Message) {
	k.world.deliver(nearDelay, k.Process, to, m)
}

func (k *keeper) SendFrame(custody.Parcel, bool) { panic("a keeper has no holder") }

func (k *keeper) Submit(c *nodev1.QuotaCommand) {
	k.world.proposeAs(k.Self().Name, k.region, c)
	wanted := broker.WantedForHeld(c.GetBroker())
	for region, other := range k.world.keepers {
		if other != k && len(wanted) > 0 {
			k.world.after(oneWay(k.region, region)+k.world.slowness, func() { other.do(func() { other.Foresee(wanted, other.world.instant()) }) })
		}
	}
}
