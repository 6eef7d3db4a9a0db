package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A run plays tenants' calls on a quiet cluster, and counts what came of them.
type run struct {
	*world
	tenants  []tenant
	accounts [][]uint32 // by tenant
	centrals []*central
	start    time.Duration // of the calls, which is that of an hour

	seated [regions][]*process // the gates that proxies send calls to
	// onAnswer, if set, sees each outcome.
	onAnswer func(a arrival, c *bank.Charge, hopped bool)
	spare    []*bank.Charge
}

// newRun starts a cluster with so many gates in each region, and puts the tenants' limits.
func newRun(seed uint64, gates []int, tenants []tenant) *run {
	const settling = 10 * time.Second
	origin := book.Time(time.Date(2027, 1, 15, 12, 0, 0, 0, time.UTC).UnixMilli()).Add(-2 * settling)
	r := &run{world: newWorld(seed, origin, gates, nil), tenants: tenants, start: 2 * settling}
	r.runFor(settling)
	r.log.submit(func() {
		for _, t := range tenants {
			var ids []uint32
			for _, l := range t.limits {
				spec := book.Spec{Period: cmp.Or(book.Period(l.period/time.Second), book.Month), Limit: l.units, Burst: l.burst}
				if t.declared {
					spec.Home = regionName(t.home)
				}
				ids = append(ids, r.log.ledger.NextID())
				r.log.ledger.Create(ids[len(ids)-1], spec)
			}
			r.accounts = append(r.accounts, ids)
		}
	})
	r.runUntil(r.start)
	for _, p := range r.where((*process).takesCalls) {
		r.seated[p.region] = append(r.seated[p.region], p)
	}
	r.count = counts{}
	return r
}

// draw returns the tenants' calls until some time, in order, and has central counters decide them.
func (r *run) draw(until time.Duration) (calls []arrival) {
	for i := range r.tenants {
		own, c := r.tenants[i].arrivals(i, until), newCentral(&r.tenants[i], until)
		for _, a := range own {
			c.call(a.at)
		}
		calls, r.centrals = append(calls, own...), append(r.centrals, c)
	}
	slices.SortFunc(calls, func(a, b arrival) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.tenant, b.tenant)) })
	return calls
}

func (r *run) play(calls []arrival) {
	for _, a := range calls {
		r.runUntil(r.start + a.at)
		r.send(a, false, nil)
	}
	r.runFor(bank.HopTimeout)
}

// send has a call decided. A proxy passes over a gate that does not answer.
func (r *run) send(a arrival, again bool, then func(*bank.Charge)) {
	gates := r.seated[a.region]
	p := gates[int(a.gate)%len(gates)]
	for i := 1; !p.takesCalls(); i++ {
		p = gates[(int(a.gate)/len(gates)+i)%len(gates)]
	}
	var c *bank.Charge
	if last := len(r.spare) - 1; last >= 0 {
		c, r.spare = r.spare[last], r.spare[:last]
	} else {
		c = new(bank.Charge)
	}
	c.Items, c.Again = c.Items[:0], again
	for i, id := range r.accounts[a.tenant] {
		c.Items = append(c.Items, bank.Item{Account: id, Cost: max(r.tenants[a.tenant].cost, 1), Limit: r.tenants[a.tenant].limits[i].units})
	}
	p.charge(c, func(hopped bool) {
		if c.AtEdge && c.Outcome == bank.Empty && !again { // as a gate holds it
			r.after(c.RetryIn+time.Millisecond, func() { r.send(a, true, then) })
			return
		}
		if c.Outcome == bank.Paid && r.centrals != nil {
			r.centrals[a.tenant].allow(a.at)
		}
		if r.onAnswer != nil {
			r.onAnswer(a, c, hopped)
		}
		if then != nil {
			then(c)
		}
		r.spare = append(r.spare, c)
	})
}

// admitted sums up a span for the tenants that pass a test.
func (r *run) admitted(from, to time.Duration, is func(*tenant) bool) (a admission) {
	for i, c := range r.centrals {
		if t := &r.tenants[i]; is == nil || is(t) {
			a.add(c, from, to, t.weight)
		}
	}
	return a
}
