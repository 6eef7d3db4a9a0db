package sim

import (
	"time"

	"github.com/tollgate/tollgate/internal/lease"
)

// gate asks its own region's keeper and another for proofs, and decides whenever it holds a lease.
type gate struct {
	process
	lease       lease.Lease
	version     uint64
	lastDecided time.Duration

	quota *gateQuota
	file  []byte // that its last stop has left on its disk
}

func (g *gate) start() {
	g.begin()
	g.lease, g.version = lease.Lease{}, 0
	g.every(lease.AskEvery, lease.AskEvery, func() {
		g.ask(g.w.keepers[g.region])
		g.ask(pick(g.w, g.w.keepers))
	})
	g.every(0, 100*time.Millisecond, g.decide)
	if g.w.quota != nil {
		g.startQuota()
	}
}

// ask has the proof and the feed come back by different lanes, so either may be first.
func (g *gate) ask(k *keeper) {
	net, asked, life := &g.w.net, g.mono(), g.life
	answer := func(version uint64) {
		horizon, epoch := k.horizon()
		feedIndex := k.state.feedIndex
		confirmedHorizon, confirmed := k.replica.ConfirmedHorizon()
		net.send(&k.process, &g.process, false, func() {
			if g.life != life {
				return
			}
			if g.lease.Prove(asked, version); g.quota != nil {
				g.prove(horizon, epoch, feedIndex)
				g.prove(confirmedHorizon, epoch, confirmed)
			}
		})
		if g.quota != nil {
			k.feed(g)
			return
		}
		net.send(&k.process, &g.process, true, func() {
			g.version = max(g.version, version)
			g.lease.Apply(g.version)
		})
	}
	net.send(&g.process, &k.process, false, func() { k.asks = append(k.asks, ask{k.mono(), answer}) })
}

func (g *gate) decide() {
	if g.mono() < g.lease.Until() {
		g.lastDecided = g.w.now
		g.w.covers(g.name, g.version, g.w.now-2*time.Second)
	}
}
