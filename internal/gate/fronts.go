package gate

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A front is a gate that holds no quota. It follows the ledger only to learn the owners and the terms of limits. It never runs
// its limiter, no roster lists it, and its certificate opens no lane that moves units. So it can start and die at no cost in units.

// linksWithin is how long after its first lease a front waits to reach every gate of its region, before one will do.
const linksWithin = 2 * time.Second

// frontState is what only a front has.
type frontState struct {
	region atomic.Int32 // its index in the roster, as last seen; -1 until then
	ready  atomic.Bool  // it can send charges

	// Only Gate.Run uses these.
	firstLeased time.Duration
	warned      bool
}

func newFrontState() *frontState {
	f := new(frontState)
	f.region.Store(-1)
	return f
}

// tendFront keeps a front unready while it reaches no gate. One that has just started also answers stale, so that its callers try another.
func (g *Gate) tendFront() {
	f, roster, now := g.front, g.quota.Table().Deal().Latest(), g.clock.Now().Mono
	if region, ok := roster.RegionNamed(g.creds.Identity().Region()); ok {
		f.region.Store(int32(region))
	}
	if f.firstLeased == 0 && g.mirror.condition(now).leased {
		f.firstLeased = now
	}
	linked, listed := g.courier.Reach(roster)
	hasWaited := f.firstLeased != 0 && now-f.firstLeased > linksWithin
	ready := linked > 0 && (linked == listed || hasWaited || f.ready.Load())
	g.mirror.withhold(!ready && !hasWaited)
	if f.ready.Store(ready); !ready && hasWaited && !f.warned {
		g.log.Warn("this front reaches no gate of its region, so calls with a limit get quota_unavailable: check that one is up, "+
			"its settings listen and advertise, and that `tollgate upgrade finish` has been run", "gates", listed)
	}
	f.warned = !ready && hasWaited
}

// frontsRoster returns the roster by which a front sends charges, and its region there. It is nil for any other gate, and until the region is known.
func (g *Gate) frontsRoster(now clock.Instant) (_ *ledger.Roster, region int) {
	if g.front == nil {
		return nil, 0
	}
	if region = int(g.front.region.Load()); region < 0 {
		return nil, 0
	}
	deal := g.quota.Table().Deal()
	if roster := deal.InForce(account.TimeOf(now.Wall)); len(roster.Regions[region]) > 0 {
		return roster, region
	}
	return deal.Latest(), region
}

// ownerForFront returns the gate to which a front sends a call's charge, or nil if its region has none.
// The units of a large limit are dealt round an owned region, so its charges go round too.
func (g *Gate) ownerForFront(a *Answer) *ledger.Gate {
	roster, region := g.frontsRoster(a.At)
	if roster == nil {
		return nil
	}
	table, goesRound := g.quota.Table(), roster.Owned(region)
	for i := 0; goesRound && i < len(a.Limits); i++ {
		goesRound = !table.IsForOwner(a.Limits[i].Account, roster, region)
	}
	if gates := roster.Regions[region]; goesRound {
		return gates[rand.N(len(gates))]
	}
	return roster.Holder(region, account.ShardOf(a.Tenant))
}

// surveyLane answers a keeper's questions about shadow rules. Other gates get those on the lane of quota.
func (g *Gate) surveyLane(_ context.Context, _ *keeper, conn *link.Conn) {
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil; {
		for _, s := range b.Surveys {
			g.answerShadows(s)
			s.Answered = true
		}
		_ = conn.Send(b) // a failure closes the lane
	}
}
