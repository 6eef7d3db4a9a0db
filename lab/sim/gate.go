package sim

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// gate asks its own region's keeper and another for proofs, and decides whenever it holds a lease.
type gate struct {
	process
	lease       lease.Lease
	version     uint64
	lastDecided time.Duration

	quota         *node
	handOvers     []*nodev1.MarkRequest // on its disk
	unlinkedUntil time.Duration         // it has no link to its neighbours until then

	front            bool          // it is in no roster, and only sends charges
	stalledUntil     time.Duration // the charges and receipts that it sends arrive no sooner
	pausesAfterWrite bool          // of its next charges
	deafUntil        time.Duration // it asks for no proof and takes no update until then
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
	if g.w.now < g.deafUntil {
		return
	}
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
				g.quota.Prove(account.Time(horizon), epoch, feedIndex)
				g.quota.Prove(account.Time(confirmedHorizon), epoch, confirmed)
				g.publishHorizon()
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
