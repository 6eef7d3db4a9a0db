package main

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A judge sees the operator's edits, and what came of each call. It reads no node's state and none of the book's sums.
type judge struct {
	*world
	accounts []*account
	// trueClocks is set if every clock stays within the tolerance. Windows then hold by true time too, and buckets hold at all.
	trueClocks bool
	open       map[*call]bool // hops under way
	outcomes   [bank.Unavailable + 1]int
	tickets    []*ticket
	isHealed   bool // calls have no more holds, and nothing more is settled
}

// A call is a charge, and what the caller knows of it.
type call struct {
	bank.Charge
	gate     *process
	accounts []*account
	sent     time.Duration
	applied  uint64 // the gate's, likewise

	// These are set once it has been paid.
	ticket *ticket
	payers []*account
	inside map[*account]*tally // the true windows that count it
}

// A tally is what one window has paid.
type tally struct {
	named    int64 // to calls that were told that it was their window
	inside   int64 // to calls that were sent and answered within it, by true time
	granted  int64 // by operators, beyond its limit
	restored int64 // the part of named that an earlier epoch paid, which a reopening may not know of
	most     int64 // of a subject: the highest limit that any of those calls had
	edge     int64 // the most that calls of its neighbours can have taken, and refunds that may not have come
	excesses []excess

	// The window has been said to have less than this left, by a call that was answered at that time.
	reached     []claim
	isReplacing bool // an operator has granted units in place of a region's, which is taken at its word though it may be up
	saidReached bool // to a call of one unit, once the faults had ended
}

type claim struct {
	at      time.Duration
	left    int64
	applied uint64
	by      *process
}

type allow struct {
	sent, answered book.Time
	cost           float64
}

func (a *account) tally(w book.Window) *tally {
	if a.windows[w.End] == nil {
		a.windows[w.End] = new(tally)
	}
	return a.windows[w.End]
}

// call has a gate decide a call, and judges the answer.
func (j *judge) call(p *process, accounts []*account, costs []int64, then func(*call)) {
	c := &call{gate: p, accounts: accounts, sent: j.now, applied: p.applied}
	for i, a := range accounts {
		c.Items = append(c.Items, bank.Item{Account: a.id, Cost: costs[i], Shadow: a.shadow, Limit: a.spec(a.knownAt(p.applied)).Limit})
		if a.subjects != nil {
			c.Items[i].PerSubject, c.Items[i].Subject = true, j.Uint64N(fewSubjects)
		}
		if a.period == book.Open {
			c.Items[i].Cost, c.Items[i].Hold = 1, a.hold
		} else if !j.isHealed {
			c.Items[i].Hold = a.hold
		}
	}
	j.open[c] = true
	p.charge(&c.Charge, func(hopped bool) {
		if !j.open[c] {
			j.failf("twice: a hop of %v was answered twice", p)
		}
		delete(j.open, c)
		j.answer(c, hopped)
		if then != nil {
			then(c)
		}
	})
}

// knownAt returns the terms that a gate's policy has.
func (a *account) knownAt(applied uint64) terms {
	i := len(a.steps) - 1
	for i > 0 && a.steps[i].index > applied {
		i--
	}
	return a.steps[i].terms
}

func (j *judge) answer(c *call, hopped bool) {
	j.outcomes[c.Outcome]++
	if c.inside = map[*account]*tally{}; c.Outcome == bank.Paid {
		j.giveTicket(c)
	}
	for i, item := range c.Items {
		j.tracef("%v: %d of account %d, %s (subject %d, hopped %v, refused %v, dated %.3f, %d remain)", c.gate, item.Cost, item.Account,
			[]string{"paid", "HOPS", "empty", "reached", "unavailable"}[c.Outcome], item.Subject, hopped, item.Refused, c.At.Sub(j.origin).Seconds(), item.Remaining)
		a := c.accounts[i].payer(c.gate, j.log)
		c.payers = append(c.payers, a)
		if c.Outcome == bank.Paid && a.usedFrom == 0 {
			a.usedFrom = j.wallAt(c.sent)
		}
		switch {
		case c.Outcome == bank.Hops:
			j.failf("endless: a hop of %v ended with no outcome", c.gate)
		case c.Outcome == bank.Paid && item.Refused && !item.Shadow:
			j.failf("overspent: a call was paid though %v refused it", a)
		case c.Outcome == bank.Paid && !item.Shadow && item.PerSubject:
			j.paySubject(c, a, &item)
		case c.Outcome == bank.Paid && !item.Shadow && a.bucket:
			a.allows = append(a.allows, allow{j.wallAt(c.sent), j.wall(), float64(item.Cost)})
		case c.Outcome == bank.Paid && !item.Shadow:
			j.pay(c, a, &item)
		case c.Outcome == bank.Paid && !item.Refused && a.global:
			a.of(subject{id: item.Subject}).tally(item.Window).edge += item.Cost
		case c.Outcome == bank.Paid && !item.Refused && !a.bucket: // a shadow, which may yet be enforced
			j.mayHavePaid(c, a, item.Cost, book.Window{})
		}
	}
	if c.Outcome == bank.Reached {
		j.noteReached(c)
	}
	if waited := j.now - c.sent; waited > bank.HopTimeout+time.Millisecond && c.gate.resumed <= c.sent {
		j.failf("endless: a hop of %v took %v", c.gate, waited)
	}
}

// mayHavePaid notes the windows, other than the one that it was told of, from which a call may have taken units.
func (j *judge) mayHavePaid(c *call, a *account, cost int64, except book.Window) {
	for _, w := range slices.Compact([]book.Window{a.period.At(c.At.Add(-tolerance)), a.period.At(c.At.Add(tolerance))}) {
		if w != except {
			a.tally(w).edge += cost
		}
	}
}

// lastOrders is how near its end a window need not heed a lowering.
const lastOrders = 2 * time.Second

func (j *judge) pay(c *call, a *account, item *bank.Item) {
	w := a.period.At(c.At)
	if item.Window != w {
		j.failf("misnamed: a call at %d was told of the window %v of %v", c.At, item.Window, a)
	}
	holds := func(w book.Window, t book.Time) int64 {
		raise := a.tally(w).granted
		if a.reopened > 0 {
			raise += a.tally(w).restored
		}
		return a.highest(max(min(t, w.End.Add(-lastOrders)-1), w.Start)) + raise
	}
	t := a.tally(w)
	if c.gate.epoch < j.log.epoch && !a.isBalance() {
		t.restored += item.Cost
	}
	if t.named += item.Cost; t.named > holds(w, c.At) {
		j.failf("overspent: %v paid %d of %d in the window that ends at %v", a, t.named, holds(w, c.At), w.End.Sub(j.origin))
	}
	if owed := j.owed(t); j.isHealed && owed > 0 && t.named+owed > holds(w, c.At) {
		j.failf("overspent: %v paid %d of %d, beside %d that calls cost beyond their holds", a, t.named, holds(w, c.At), owed)
	}
	j.mayHavePaid(c, a, item.Cost, w)
	for i := range t.reached {
		r := &t.reached[i]
		if c.sent <= r.at || c.gate.epoch < r.by.epoch || a.editedSince(r.applied) {
			continue
		}
		if r.left -= item.Cost; r.left < 0 && r.left < -a.excessSince(w.Start) { // an excess is spent before other regions have paid for it
			j.failf("reached early: %v said so of %v at %.3f s, and it has paid such a call since", r.by, a, r.at.Seconds())
			r.left = math.MaxInt64
		}
	}
	sent := j.wallAt(c.sent)
	if w = a.period.At(sent); j.trueClocks && j.wall() < w.End {
		t = a.tally(w)
		c.inside[a] = t
		if t.inside += item.Cost; t.inside > holds(w, sent.Add(-tolerance)) {
			j.failf("overspent: %v paid %d within the true window that ends at %v", a, t.inside, w.End.Sub(j.origin))
		}
	}
}

func (a *account) editedSince(applied uint64) bool {
	return max(a.steps[len(a.steps)-1].index, a.reopened, a.returned) > applied
}

// noteReached holds a refusal to its word, if only one limit can have caused it.
func (j *judge) noteReached(c *call) {
	refusing := -1
	for i, item := range c.Items {
		if item.Refused && !item.Shadow {
			if refusing >= 0 {
				return
			}
			refusing = i
		}
	}
	if refusing < 0 {
		j.failf("reached early: %v named no limit", c.gate)
		return
	}
	a, item := c.accounts[refusing].payer(c.gate, j.log), c.Items[refusing]
	if a.bucket || item.PerSubject {
		return
	}
	// Until a lowering holds, what is paid may pass the limit that the gate's policy has.
	i := slices.IndexFunc(a.steps, func(s step) bool { return s.index > c.applied })
	if i >= 0 || a.highest(item.Window.Start) != a.latest().limit && a.highest(min(c.At, item.Window.End.Add(-lastOrders)).Add(-book.Lead)) != a.latest().limit {
		return
	}
	if t := a.tally(item.Window); len(t.reached) < 8 && !t.isReplacing {
		t.reached = append(t.reached, claim{j.now, item.Cost - 1, c.applied, c.gate})
	}
}

// noteCommand notes the deposits of a line that had been given up for lost. A window that was rightly said to be spent then has units again.
func (j *judge) noteCommand(c *nodev1.BankCommand) {
	for _, m := range c.Moves {
		isLost := func(e book.EndedLine) bool { return e.Line == book.Line(m.Line) && !e.WindsUp }
		for _, a := range j.accounts {
			if a.id == m.Account && slices.ContainsFunc(j.log.post(regionNamed(c.Region)).Ended, isLost) {
				a.returned = j.log.index()
			}
		}
	}
}

// finish checks what can be known only at the end.
func (j *judge) finish() {
	j.runFor(2 * bank.HopTimeout)
	j.checkBills()
	for c := range j.open {
		if !c.gate.dead && !c.gate.paused && c.sent < j.now-bank.HopTimeout {
			j.failf("endless: a hop was never answered")
			break
		}
	}
	for _, a := range j.accounts {
		if a.bucket && j.trueClocks {
			j.checkSpans(a)
			j.checkSubjectsSpans(a)
		}
	}
}

// checkSpans holds the calls that were both sent and answered in any span to the burst at its start, and its refill.
func (j *judge) checkSpans(a *account) {
	var times []book.Time // every start and end of a span, and every change of terms
	for _, c := range a.allows {
		times = append(times, c.sent, c.answered+1)
	}
	for _, s := range a.steps[1:] {
		if s.from > a.usedFrom {
			times = append(times, s.from.Add(-tolerance)-1, s.from.Add(-tolerance), s.from.Add(tolerance))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	refill, excess := make([]float64, len(times)), make([]float64, len(times)) // until each time; of the span from it, but for its end
	for i, t := range times {
		if i > 0 {
			_, flow := a.most(times[i-1])
			refill[i] = refill[i-1] + flow*float64(t-times[i-1])
		}
		burst, _ := a.most(t)
		excess[i] = refill[i] - burst
		for _, s := range a.steps { // a subject keeps what it lacks, so it gains by a higher burst at once
			if a.subject != nil && !a.global && s.from > t {
				excess[i] = min(excess[i], refill[i]-float64(s.burst))
			}
		}
	}
	// A slow bucket allows for the clocks as if every call had the usual cost, so a cheaper one may come up to 50 ms early.
	slack := 1e-3
	for _, s := range a.steps {
		slack = max(slack, float64(s.cost-1)/100)
		if a.subject != nil && !a.global { // it goes by one clock, and keeps nothing back for that clock's steps
			slack = max(slack, 1e-3+float64(s.limit)*float64(2*tolerance)/float64(a.period.Duration()))
		}
	}
	for _, c := range a.allows {
		first, _ := slices.BinarySearch(times, c.sent)
		last, _ := slices.BinarySearch(times, c.answered+1)
		for i := range first + 1 {
			if excess[i] += c.cost; excess[i]-refill[last] > slack && excess[i]-refill[last] > slack+a.marginGained(times[i], c.answered)+a.refundedIn(times[i], c.answered) {
				j.failf("overspent: %v paid %.3f more than its burst and refill from %v to %v", a, excess[i]-refill[last], times[i].Sub(j.origin), c.answered.Sub(j.origin))
				return
			}
		}
	}
}
