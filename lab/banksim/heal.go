package main

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// sweepNow has each gate take what it can of a limit, in ever smaller calls.
func (h *history) sweepNow(a *account) {
	t := a.latest()
	for _, p := range h.where((*process).takesCalls) {
		calls := 0
		var next func(cost int64)
		next = func(cost int64) {
			if calls++; cost == 0 || calls > 60 || !p.takesCalls() || !h.knows(p, a) {
				return
			}
			h.call(p, []*account{a}, []int64{cost}, func(c *call) {
				if c.Outcome != bank.Paid || c.Items[0].Refused {
					cost /= 3
				}
				h.after(0, func() { next(cost) })
			})
		}
		cost := int64(1)
		for cost*12 < max(t.limit, t.burst) {
			cost *= 3
		}
		next(cost)
	}
}

// settleIn is how long a cluster may take to be whole again: a straggler, a dead link, an appointment and a new deal.
const settleIn = 25 * time.Second

// heal ends the faults. Every region must then serve again, and a caller in one of them spends all that it can.
func (h *history) heal() {
	h.tracef("HEAL")
	h.runFor(8 * time.Second) // the longest spell
	h.weather, h.isHealed = weather{}, true
	for slices.Contains(h.retiring[:], true) {
		h.runFor(time.Second)
	}
	h.log.submit(func() { // a restore may have brought back what has since been undone
		for region := range h.gates {
			h.log.ledger.SetRetiring(regionName(region), false)
		}
		for _, a := range h.accounts {
			if a.deleted != 0 {
				h.put(a, a.latest(), nil, "")
			}
		}
	})
	for _, p := range h.processes {
		p.skew, p.lag = 0, 0
	}
	if h.harm == wild {
		h.runFor(40 * time.Second) // the furthest that a clock was ahead
	}
	for region := range h.gates {
		for _, r := range []role{gate, keeper} {
			if len(h.running(region, r)) == 0 {
				h.start(region, r)
			}
		}
	}
	h.runFor(settleIn)
	for _, p := range h.processes {
		if p.role != keeper && !p.stopping && !p.node.Ready() {
			h.failf("stuck: %v is not ready", p)
		}
	}
	for region := range h.gates {
		if post := h.log.post(region); h.find(post.Bank.ID) == nil || post.Bank.Keeper || len(post.Backups) == 0 {
			h.failf("stuck: %s is left with the post %+v", regionName(region), post)
		}
	}
	region := h.IntN(len(h.gates))
	var drains []*drain
	for _, a := range h.accounts {
		if a.period == book.Open {
			h.checkPlaces(a, region)
		} else if a.global {
			h.drainGlobal(a, region)
		} else if a.subjects != nil {
			h.checkNewSubject(a, region)
		} else if !a.shadow {
			d := &drain{history: h, account: a, region: region, began: h.wall(), ends: h.now + drainFor}
			drains = append(drains, d)
			d.next()
		}
	}
	h.runFor(drainFor)
	for _, d := range drains {
		d.check()
	}
}

const drainFor = 22 * time.Second

// A drain is a caller that wants all of one limit, and obeys each refusal.
type drain struct {
	*history
	*account
	region int
	began  book.Time
	ends   time.Duration

	got    int64 // of a bucket
	misses int
}

func (d *drain) next() {
	a, t := d.account, d.latest()
	if d.now >= d.ends {
		return
	}
	left := max(t.burst/4, 1)
	if !a.bucket {
		left = d.raisedLimit(a.period.At(d.wall())) - a.tally(a.period.At(d.wall())).named
	}
	cost, w := max(left/5>>min(d.misses/2, 30), 1), a.period.At(d.wall())
	if !a.bucket && (d.wall() < w.Start.Add(2*tolerance) || d.wall() > w.End.Add(-2*tolerance)) {
		d.after(tolerance, d.next)
		return
	}
	d.call(pick(d.world, d.running(d.region, gate)...), []*account{a}, []int64{cost}, func(c *call) {
		wait := time.Millisecond
		switch {
		case c.Outcome == bank.Paid:
			d.got, d.misses = d.got+cost, max(d.misses-1, 0)
		case c.Outcome == bank.Unavailable:
			d.failf("stuck: %v cannot charge %v", c.gate, a)
			return
		case c.Outcome == bank.Reached && cost == 1 && !a.bucket:
			a.tally(w).saidReached, d.misses, wait = true, 0, w.End.Sub(d.wall())
		default:
			d.misses, wait = d.misses+1, 100*time.Millisecond
		}
		d.after(wait, d.next)
	})
}

// raisedLimit returns the limit that a window's headers give.
func (d *drain) raisedLimit(w book.Window) int64 {
	return d.spec(d.latest()).Limit + d.log.ledger.Book().Raise(d.id, w)
}

func (d *drain) check() {
	a, t := d.account, d.latest()
	if a.bucket {
		// It may have been empty, and each other region may keep a little.
		refill := float64(t.limit) * drainFor.Seconds() / float64(a.period)
		if float64(d.got) < refill/2-float64(3*t.cost+a.excessSince(0)) && t.burst >= 5*t.cost {
			d.failf("stranded: %v paid %d of a refill of %.0f", a, d.got, refill)
		}
		return
	}
	// The last window that the caller had for ten seconds, or for all its length.
	w := a.period.At(d.wall().Add(-min(10*time.Second, a.period.Duration()+time.Second)))
	if w.End.Sub(d.began) < 10*time.Second {
		return
	}
	got := a.tally(w)
	switch lost := d.raisedLimit(w) - got.named - got.edge; {
	case a.period.Fleeting():
		if lost > t.limit/5+t.cost {
			d.failf("stranded: %v paid %d in a fresh window", a, got.named)
		}
	case w.End < d.wall() && w.End.Sub(max(w.Start, d.began)) < 10*time.Second:
	case d.forfeits && w.Start < d.began.Add(-5*time.Second):
	case lost > 0 && lost <= a.excessSince(w.Start) && w.Start < d.began:
	case lost > 0:
		d.failf("stranded: %v paid %d, and %d at edges", a, got.named, got.edge)
	case !got.saidReached && got.edge == 0:
		d.failf("never reached: %v is spent, and nobody says so", a)
	}
}

func (h *history) traceMessage(from *process, to string, mail bool, msg []byte) {
	bank.Inspect(msg, mail, func(r bank.Record) { h.tracef("%v to %s: %s %+v", from, to, r.Kind, r.Fields) })
}
