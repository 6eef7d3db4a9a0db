package main

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file settles calls, and judges that. A ticket may be settled late, never, or several times at several gates.

// A ticket is a call that has holds, and what has become of it.
type ticket struct {
	bank.Settlement
	call     *call
	isSent   bool
	isDone   bool // some gate has been told that it is settled
	firsts   int
	settlers []*process
	effects  []effect
}

// An effect is what a settlement may do to one account.
type effect struct {
	account *account
	window  book.Window // that the call was told of
	refund  *refund     // nil if nothing can come back
	overrun *overrun
	isSure  bool // the refund must reach that window, if the bank answers within the hold
	ends    book.Time
}

// A refund has been made at some time from sent to answered, if at all.
type refund struct {
	sent, answered book.Time
	units          float64
}

// refundedIn returns the most that can have come back to a bucket in a span.
func (a *account) refundedIn(from, until book.Time) (units float64) {
	for _, r := range a.refunds {
		if r.sent <= until && r.answered >= from {
			units += r.units
		}
	}
	return units
}

// An overrun is what a call has cost beyond its hold. It had been counted by the time that its settlement was answered.
type overrun struct {
	units    int64
	answered book.Time
}

// excessSince returns the most that settlements can have added to what an account has spent, from some time on.
func (a *account) excessSince(from book.Time) (units int64) {
	for _, o := range a.overruns {
		if o.answered >= from.Add(-2*tolerance) {
			units += o.units
		}
	}
	return units
}

// drawHold gives some accounts a hold, and makes some of those limits on open calls.
func (h *history) drawHold(a *account) {
	if !h.settles || h.chance(0.2) {
		return
	}
	if a.hold = pick[uint16](h.world, 1, 3, 15); h.chance(0.2) {
		a.period, a.bucket, a.subjects = book.Open, false, map[subject]*account{}
	}
}

// giveTicket is called for each call that has been paid.
func (j *judge) giveTicket(c *call) {
	if len(c.Holds) == 0 {
		return
	}
	t := &ticket{call: c, Settlement: bank.Settlement{
		ID: bank.TicketID{Run: uint64(c.gate.self.ID), Serial: uint32(len(j.tickets))}, Payee: c.Payee, At: c.At, Holds: slices.Clone(c.Holds),
	}}
	c.ticket, j.tickets = t, append(j.tickets, t)
	for i := range t.Holds {
		hold := &t.Holds[i]
		hold.Cost = pick(j.world, 0, 0, hold.Units, j.Int64N(hold.Units+1), j.Int64N(hold.Units+1), hold.Units+j.Int64N(hold.Units+1))
	}
	for odds := 0.85; j.chance(odds); odds = 0.3 {
		j.after(j.upTo(pick(j.world, 5*time.Millisecond, 300*time.Millisecond, 4*time.Second)), func() { j.settle(t) })
	}
}

// settle brings a ticket to some gate of its region, perhaps with some others.
func (j *judge) settle(t *ticket) {
	region := t.call.gate.region
	p := j.some(func(p *process) bool { return p.region == region && p.takesCalls() })
	if p == nil || j.isHealed {
		return
	}
	tickets := []*ticket{t}
	for j.chance(0.2) {
		if other := pick(j.world, j.tickets...); other.call.gate.region == region {
			tickets = append(tickets, other)
		}
	}
	s, sent, isReleased := new(bank.Settling), j.now, false
	for _, t := range tickets {
		s.Add(&t.Settlement)
		j.noteSettling(t, p)
	}
	release := func() {
		if waited := j.now - sent; !isReleased && waited > bank.SettleTimeout+time.Millisecond && p.resumed <= sent {
			j.failf("endless: a settlement at %v took %v", p, waited)
		}
		isReleased = true
	}
	s.Late = release
	s.Answered = func() {
		release()
		j.tracef("%v: settlements %+v", p, s.Outcomes)
		for i, t := range tickets {
			j.noteOutcome(t, sent, s.First>>i&1 != 0, s.Failed>>i&1 != 0, s.Old>>i&1 != 0)
		}
	}
	p.do(func() { p.node.Settle(s, p.instant()) })
}

// noteSettling allows for all that a settlement may do from now on.
func (j *judge) noteSettling(t *ticket, at *process) {
	j.tracef("%v settles %+v", at, t.Settlement)
	if t.settlers = append(t.settlers, at); t.isSent {
		return
	}
	c := t.call
	t.isSent = true
	for _, hold := range t.Holds {
		i := slices.IndexFunc(c.Items, func(item bank.Item) bool { return item.Account == hold.Account })
		item := c.Items[i]
		e := effect{account: c.payers[i], window: item.Window, overrun: &overrun{max(hold.Cost-hold.Units, 0), book.Never}, ends: c.At + 1000*book.Time(hold.Seconds)}
		if item.PerSubject {
			e.account = e.account.of(subject{c.gate.region, item.Subject})
		}
		if e.overrun.units > 0 {
			e.account.overruns = append(e.account.overruns, e.overrun)
		}
		if isTimely := j.wall() <= e.ends.Add(tolerance) || !j.trueClocks; isTimely && hold.Cost < hold.Units {
			e.refund, e.isSure = &refund{j.wall(), book.Never, float64(hold.Units - hold.Cost)}, hold.Lot == item.Window.End && !item.Shadow
			j.allowForRefund(c, &e, item.Shadow)
		}
		t.effects = append(t.effects, e)
	}
}

func (j *judge) allowForRefund(c *call, e *effect, isShadow bool) {
	a, units := e.account, int64(e.refund.units)
	if a.bucket {
		a.refunds = append(a.refunds, e.refund)
		return
	} else if isShadow {
		return
	}
	for _, w := range slices.Compact([]book.Window{a.period.At(c.At.Add(-tolerance)), a.period.At(c.At.Add(tolerance))}) {
		for i, r := range a.tally(w).reached {
			if c.sent > r.at && w == e.window {
				a.tally(w).reached[i].left += min(units, 1<<62-r.left)
			}
		}
	}
	t := a.tally(e.window)
	t.named, t.edge = t.named-units, t.edge+units
	if c.inside[a] != nil {
		c.inside[a].inside -= units
	}
}

func (j *judge) noteOutcome(t *ticket, sent time.Duration, isFirst, hasFailed, isOld bool) {
	if t.isDone = t.isDone || !hasFailed && !isOld; hasFailed && j.chance(0.7) {
		j.after(j.upTo(time.Second), func() { j.settle(t) })
	}
	if !isFirst {
		return
	} else if t.firsts++; t.firsts > 1 {
		j.failf("twice: the ticket %v has come first again", t.ID)
	}
	for _, e := range t.effects {
		a, w := e.account, e.account.period.At(j.wallAt(sent).Add(-2*tolerance))
		if e.refund != nil {
			e.refund.answered = j.wall()
		}
		if j.trueClocks {
			e.overrun.answered = j.wall()
		}
		if a.bucket || a.subject != nil {
			continue
		}
		if e.isSure && j.wall() < e.ends.Add(-tolerance) {
			a.tally(e.window).edge -= int64(e.refund.units)
		}
		if e.overrun.units > 0 && j.wall() < w.End.Add(-5*tolerance) {
			a.tally(w).excesses = append(a.tally(w).excesses, excess{e.overrun.units, t.call.gate.region, t.Line})
		}
	}
}

// An excess has surely been counted in a window, by a line.
type excess struct {
	units  int64
	region int
	line   book.Line
}

// owed returns the excesses of a window that no ending of a line can have forgiven.
func (j *judge) owed(t *tally) (units int64) {
	for _, e := range t.excesses {
		if j.log.post(e.region).Line == e.line {
			units += e.units
		}
	}
	return units
}

// payOpen holds a subject's calls that are surely open to the highest limit that any of them had.
func (j *judge) payOpen(c *call, own *account, item *bank.Item) {
	own.openCalls = append(slices.DeleteFunc(own.openCalls, func(c *call) bool {
		return c.ticket.isSent || j.now >= c.sent+time.Duration(c.ticket.Holds[slices.IndexFunc(c.Holds, func(h bank.Hold) bool { return h.Account == own.id })].Seconds)*time.Second
	}), c)
	own.mostOpen = max(own.mostOpen, item.Limit)
	if j.trueClocks && int64(len(own.openCalls)) > own.mostOpen {
		j.failf("overspent: %v has %d calls open, of %d", own, len(own.openCalls), own.mostOpen)
	}
}

// checkPlaces has a subject take every place, long after its last call.
func (h *history) checkPlaces(a *account, region int) {
	if deal := h.log.ledger.Book().DealAt(book.Never); deal.Since[slices.Index(h.log.ledger.Book().Regions(), regionName(region))] == deal.Number && h.wall() < deal.From+1000*book.Time(a.hold+1) {
		return // its line is new, and allows for calls that the last one left open
	}
	for range a.latest().limit {
		c := &bank.Charge{Items: []bank.Item{{Account: a.id, Cost: 1, Limit: a.latest().limit, PerSubject: true, Hold: a.hold}}}
		pick(h.world, h.running(region, gate)...).charge(c, func(bool) {
			if c.Outcome != bank.Paid {
				h.failf("stranded: a place of %v is not free", a)
			}
		})
	}
}

// checkBills makes sure that some gate has been told to change the bill for each ticket that is settled, unless such a gate may have ended first.
func (j *judge) checkBills() {
	for _, t := range j.tickets {
		mayBeLost := func(p *process) bool { return p.dead || j.log.post(p.region).Line != t.Line }
		if t.isDone && t.firsts == 0 && !slices.ContainsFunc(t.settlers, mayBeLost) {
			j.failf("unbilled: the ticket %v is settled, and no gate has been told that it came first", t.ID)
			return
		}
	}
}
