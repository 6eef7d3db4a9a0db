package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/lease"
)

// This file is a gate's part in quota. It is its region's bank, and has no backups: what a region's nodes do among themselves
// needs no real log, and lab/banksim plays that.

const (
	helloEvery = 200 * time.Millisecond
	stopWithin = 5 * time.Second
)

// gateQuota is what one start of a gate holds for quota. It is its node's host.
type gateQuota struct {
	*bank.Node
	gate     *gate
	self     book.Node
	epoch    uint64
	horizon  lease.Horizon
	stopping bool
}

func (g *gate) startQuota() {
	q := &gateQuota{gate: g, self: book.Node{ID: book.NodeID(g.w.rand.Uint64() | 1), Name: g.name}}
	q.Node, g.quota = bank.NewNode(bank.Config{Self: q.self, Region: regionName(g.region), Tolerance: tolerance}, q), q
	if g.file != nil {
		must(q.Inherit(g.file))
	}
	var tick func()
	tick = func() { g.after(q.Tick(g.instant()), tick) }
	g.after(0, tick)
	g.every(helloEvery, helloEvery, g.greet)
	g.every(0, 2*callEvery, func() {
		for _, tenant := range g.w.quota.calling {
			if g.w.chance(g.w.quota.busy[g.region]) {
				g.call(tenant)
			}
		}
	})
}

func (g *gate) instant() bank.Instant {
	return bank.Instant{Wall: book.Time(g.wall() / int64(time.Millisecond)), Awake: g.mono()}
}

func (q *gateQuota) Send(book.NodeID, []byte) {
	panic("a gate that is alone in its region has sent to a neighbour")
}

// Mail goes by the regions' indexes in the book of the keeper that carries it.
func (q *gateQuota) Mail(region int, msg []byte) {
	g, msg := q.gate, slices.Clone(msg)
	k := g.relayKeeper()
	g.w.net.send(&g.process, &k.process, false, func() {
		names := k.quota.ledger.Book().Regions()
		from := slices.Index(names, regionName(g.region))
		for _, to := range g.w.gates {
			if from >= 0 && slices.Index(names, regionName(to.region)) == region {
				g.w.net.send(&k.process, &to.process, false, func() { must(to.quota.ReceiveMail(from, msg, to.instant())) })
			}
		}
	})
}

func (q *gateQuota) Propose(c *nodev1.BankCommand) {
	g, k, c := q.gate, q.gate.relayKeeper(), proto.CloneOf(c)
	c.Region, c.Sender = regionName(g.region), uint64(q.self.ID)
	g.w.net.send(&g.process, &k.process, false, func() { k.relay(c) })
}

// follow applies what a keeper had when it sent its feed: the updates that the gate lacks, or else a snapshot.
func (g *gate) follow(s state, tailFrom uint64) {
	q, index := g.quota, s.at.GetIndex()
	if index <= g.version {
		return
	}
	if g.version == 0 || g.version < tailFrom {
		g.w.tally["a running gate takes a snapshot"] += min(int(g.version), 1)
		q.Install(s.ledger.snapshot(), g.instant())
	} else {
		for i := g.version + 1; i <= index; i++ {
			if u := g.w.quota.updates[i]; u != nil {
				q.Apply(u, g.instant())
			}
		}
	}
	q.ReadBook(func(b *book.Book) {
		if b.Epoch() != q.epoch {
			q.epoch, q.horizon = b.Epoch(), lease.Horizon{}
		}
	})
	g.version = index
	g.lease.Apply(index)
	q.horizon.Apply(index)
	g.publishHorizon()
}

// prove takes in a horizon, which holds once the gate has an index.
func (g *gate) prove(horizon int64, epoch, index uint64) {
	if epoch == g.quota.epoch {
		g.quota.horizon.Prove(horizon, index)
		g.publishHorizon()
	}
}

func (g *gate) publishHorizon() {
	q := g.quota
	q.SetHorizon(q.epoch, book.Time(q.horizon.Time()))
	g.w.mayUse(g, book.Time(q.horizon.Time()))
}

// greet tells the keepers that the gate's region should be dealt units.
func (g *gate) greet() {
	if !g.quota.Serves() {
		return
	}
	for _, k := range g.w.keepers {
		g.w.net.send(&g.process, &k.process, false, func() { k.quota.heardAt[g.region] = k.mono() })
	}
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

func (g *gate) call(tenant int) {
	q, limits, sent := g.quota, g.w.quota.limitsAt(tenant, g.version), g.w.now
	if q.stopping || g.mono() >= g.lease.Until() || len(limits) == 0 {
		return
	}
	ch, onTime := new(bank.Charge), g.skew.Abs() < tolerance
	for _, l := range limits {
		ch.Items = append(ch.Items, bank.Item{Account: g.w.quota.ids[l.account], Cost: int64(l.cost), Limit: int64(l.units)})
	}
	ch.Done = func() {
		if ch.Outcome == bank.Paid {
			g.w.allowed(g, limits, ch.Items, sent, onTime)
		} else {
			g.w.tally["refusal"]++
		}
	}
	if q.Charge(ch, g.instant()); ch.Outcome == bank.Hops {
		q.Hop([]*bank.Charge{ch}, g.instant())
	} else {
		ch.Done()
	}
}

// stop shuts the gate down, leaves its units in a file, and starts it again after a while.
func (g *gate) stop(downFor time.Duration) {
	q, deadline := g.quota, g.w.now+stopWithin
	if q.stopping {
		return
	}
	g.w.note("stop", g.name)
	q.stopping = true
	var try func()
	try = func() {
		if q.Stop(g.instant()); !q.Stopped() && !q.IsLast() && g.w.now < deadline {
			g.after(20*time.Millisecond, try)
			return
		}
		if file := q.Close(g.instant()); file != nil {
			g.w.note("a gate leaves a file", g.name)
			g.file = file
		}
		g.kill(downFor)
	}
	g.after(bank.HopTimeout, try)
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
