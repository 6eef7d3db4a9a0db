package sim

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// This file says when a gate works on quota, greets its keepers, takes calls and stops.

const (
	helloEvery         = 200 * time.Millisecond
	servesWithoutLease = 2 * time.Second
	dealtOutWithin     = 6 * time.Second
)

func (g *gate) startQuota() {
	q := &node{process: &g.process, gate: g}
	g.quota = q
	q.Process = quotasim.NewGate(q, g.name, g.w.rand.Uint64()|1, &tuning.Default, g.handOvers)
	if !g.front {
		g.holdUnits()
	}
	if g.w.hops {
		g.every(callEvery, callEvery, g.expireCharges)
	}
	g.every(0, 2*callEvery, func() {
		for _, tenant := range g.w.quota.calling {
			if g.w.chance(g.w.quota.busy[g.region]) {
				g.call(tenant, true)
			}
		}
	})
}

func (g *gate) holdUnits() {
	q := g.quota
	q.run(q.Process)
	g.every(broker.Heartbeat, broker.Heartbeat, func() { q.SetKeeperAtHome(g.relayKeeper().region == g.region) })
	g.every(helloEvery, helloEvery, g.greet)
	g.every(tuning.TickEvery, 3*tuning.TickEvery, func() {
		g.checkHolder()
		q.WorkHolder()
		q.SendFrames()
		g.checkHolder()
	})
}

// checkHolder fails the run if the gate's holder, or its custody, has broken an invariant.
func (g *gate) checkHolder() {
	const accounts = 32
	if err := g.quota.Holder.Check(accounts); err != nil {
		g.w.fail("%s: %v", g.name, err)
	}
}

// follow applies what a keeper had when it sent its feed: the updates that the gate lacks, or else a snapshot.
func (g *gate) follow(s state, tailFrom uint64) {
	index := s.at.GetIndex()
	if index <= g.version || g.w.now < g.deafUntil {
		return
	}
	if g.version == 0 || g.version < tailFrom {
		g.w.tally["a running gate takes a snapshot"] += min(int(g.version), 1)
		g.quota.FeedSnapshot(s.ledger.Snapshot(nil))
		g.quota.TendLinks()
	} else {
		for i := g.version + 1; i <= index; i++ {
			if u := g.w.quota.updates[i]; u != nil {
				g.quota.Feed(u)
				g.quota.TendLinks()
			}
		}
	}
	g.version = index
	g.lease.Apply(index)
	g.quota.FedTo(index)
	g.publishHorizon()
}

func (g *gate) publishHorizon() { g.w.mayOpen(g, g.quota.PublishHorizon(g.lease.Until())) }

// greet tells the keepers of this region and the next whether the gate wants to be dealt units.
func (g *gate) greet() {
	q := g.quota
	hello := &nodev1.Hello{
		Incarnation: q.Table.Incarnation(),
		Serving:     !q.Leaving && g.lease.Until() != 0 && g.mono() < g.lease.Until()+servesWithoutLease,
	}
	for _, k := range g.w.keepers {
		if k.region == g.region || k.region == (g.region+1)%regions {
			g.w.net.send(&g.process, &k.process, false, func() { k.hear(g, hello) })
		}
	}
	q.TendLinks()
}

// relayKeeper returns the first keeper that has a recent proof, from the gate's own region on.
func (g *gate) relayKeeper() *keeper {
	for away := range regions {
		for _, k := range g.w.keepers {
			if k.region == (g.region+away)%regions && k.up && k.proven != 0 && k.mono()-k.proven < time.Second {
				return k
			}
		}
	}
	return g.w.keepers[g.region]
}

func (g *gate) call(tenant int, mayWait bool) {
	q, limits := g.quota, g.w.quota.limitsAt(tenant, g.version)
	if q.Leaving || g.mono() >= g.lease.Until() || len(limits) == 0 {
		return
	}
	if sent := g.w.hops && mayWait && g.sendCharge(tenant, limits); sent || g.front {
		return
	}
	var ids []uint32
	for _, l := range limits {
		ids = append(ids, g.w.quota.ids[l.account])
	}
	var bill grant.Bill
	q.Table.Charge(ids, q.Now(), mayWait, &bill)
	for _, id := range ids {
		if err := q.Table.Check(id); err != nil {
			g.w.fail("%s: %v", g.name, err)
		}
	}
	switch {
	case bill.Outcome == grant.Paid:
		g.w.allowed(g, limits, bill.Lines)
	case g.askForUnits(&bill):
		g.after(retryAfter, func() { g.call(tenant, false) })
	default:
		g.w.tally["refusal"]++
	}
}

// retryAfter is how long a call waits for the units that it has asked for.
const retryAfter = 15 * time.Millisecond

// askForUnits asks for what a bill lacks, and reports whether its call should be charged again.
func (g *gate) askForUnits(bill *grant.Bill) bool {
	switch q := g.quota; bill.Outcome {
	case grant.Borrow:
		q.Borrow(bill.Needs[:1], func() {})
	case grant.Wait:
		q.Await(bill)
		if bill.Lacks[len(bill.Lacks)-1].Window.Long() {
			q.SendMarks()
		} else {
			q.SendUrgentFrames()
		}
	default:
		return false
	}
	return true
}

// stop shuts the gate down as Gate.HandOver does, and starts it again after a while.
func (g *gate) stop(downFor time.Duration) {
	q, deadline := g.quota, g.w.now+dealtOutWithin
	if q.Leaving {
		return
	}
	g.w.note("stop", g.name)
	g.handOvers = q.Leave()
	g.greet()
	var try func()
	try = func() {
		q.TendLinks()
		if (q.Holder.HasSuccessor() && !q.Holder.DealtOut(q.Now()) || q.Needed()) && g.w.now < deadline {
			g.after(20*time.Millisecond, try)
			return
		}
		g.w.note("hand-over", g.name, "to a neighbour:", q.Holder.HasSuccessor())
		q.HandOver()
		q.Close()
		g.kill(downFor)
	}
	g.after(20*time.Millisecond, try)
}

func (g *gate) kill(downFor time.Duration) {
	g.end()
	g.w.after(downFor, func() {
		if !g.up {
			g.w.note("start", g.name)
			g.start()
		}
	})
}
