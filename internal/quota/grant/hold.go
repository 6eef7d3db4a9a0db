package grant

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file chooses between holding a call and refusing it. A held call has been charged nothing, and is later charged like a
// new one, so nothing here bears on the bound. There are two reasons to hold one (journal/decisions/held-calls.md):
//
//   - Its region is out of units, and its limit lets it wait for those of other regions.
//   - It is near the edge between two windows, and lacks units of only the earlier. It waits until that has surely ended.

// longestEdgeHold is twice what the default tolerance needs. With much looser clocks, some calls near an edge are refused instead.
const longestEdgeHold = 100 * time.Millisecond

// Patience says how long a call may be held. It is asked under the accounts' locks, and only if the call would be refused.
type Patience interface {
	// MayHoldUntil returns the monotonic time until which the call may wait for units of one of its limits, by that one's index.
	MayHoldUntil(limit int) time.Duration
	// MayHoldAtEdge reports whether it may wait for an edge to pass.
	MayHoldAtEdge() bool
	// HasWaited reports whether it has already waited for units, if only inside its region.
	HasWaited() bool
}

// considerHold turns a refusal into Hold, if the call may wait for every limit that refuses it.
func (t *Table) considerHold(debits []debit, now clock.Instant, mayWait bool, bill *Bill) {
	if bill.Outcome == Reached && !slices.ContainsFunc(debits, func(d debit) bool { return d.nearEdge }) {
		return
	}
	bill.Awaited, bill.awaited = bill.Awaited[:0], bill.awaited[:0]
	const never = time.Duration(math.MaxInt64)
	soonest := never
	for i := range debits {
		d := &debits[i]
		if d.shadow {
			continue
		}
		outcome := t.outcomeOf(d, now, mayWait, bill)
		if !outcome.refused() {
			continue
		}
		if wait := t.edgeWait(d, now, bill); wait > 0 && wait <= longestEdgeHold && !d.runsOut(now) && bill.Patience.MayHoldAtEdge() {
			soonest = min(soonest, now.Mono+wait)
		} else if until := bill.Patience.MayHoldUntil(d.index); d.mayYetPay(outcome, bill) && now.Mono < until {
			soonest, bill.Awaited = min(soonest, until), append(bill.Awaited, d.id)
			bill.awaited = append(bill.awaited, claim{d.id, d.calls()})
			d.noteLack(now)
		} else {
			return
		}
	}
	if soonest < never { // otherwise it is refused for an account that the table lacks
		bill.Outcome, bill.HoldUntil = Hold, soonest
	}
}

// callsCovered returns how many times over a call that can be paid for could be.
func callsCovered(debits []debit, now clock.Instant) int64 {
	calls := int64(math.MaxInt64)
	for i := range debits {
		if d := &debits[i]; !d.shadow {
			calls = min(calls, d.unitsInReach(now)/max(d.cost, 1))
		}
	}
	return calls
}

// unitsInReach returns the most that calls may get without being held. A long window's units wait at the broker until calls ask for them.
func (d *debit) unitsInReach(now clock.Instant) int64 {
	b := d.current
	if !d.period.Long() || now.Mono < b.dryUntil {
		return b.units
	}
	return max(b.units, d.mostOf(b)-b.spent-b.elsewhere)
}

// mayYetPay reports whether units may come for a call that an account refuses. A large burst can keep a broker from
// answering in time, so the calls that were waiting for it stay. Later ones are sent to another gate at once.
func (d *debit) mayYetPay(outcome Outcome, bill *Bill) bool {
	if outcome == Unavailable && d.period.Long() && d.current != nil {
		return bill.Patience.HasWaited()
	}
	return outcome == Empty
}

// edgeWait returns how long it is until an edge has passed, if a call lacks only the earlier of its two windows. Otherwise it returns zero.
func (t *Table) edgeWait(d *debit, now clock.Instant, bill *Bill) time.Duration {
	if !d.nearEdge {
		return 0
	}
	at, w := account.TimeOf(now.Wall), d.period.Window(d.number)
	edge, later := w.End, d.other
	if at.Sub(w.Start) < t.tolerance {
		edge, later = w.Start, d.current
	}
	if t.windowOutcome(d, later, now, true, bill).refused() {
		return 0
	}
	return edge.Sub(at) + t.tolerance
}

// Hold counts a call among the demand for the accounts that it awaits, so that their units are fetched. Call it each time that
// the outcome is Hold and the call is held, and call EndHold once it has its answer. Each account counts the call only once.
func (t *Table) Hold(bill *Bill, now clock.Instant) {
	for _, c := range bill.awaited {
		id := c.account
		if bill.isHeldBy(id) {
			continue
		}
		bill.heldBy = append(bill.heldBy, c)
		a := t.book(id)
		a.mu.Lock()
		a.held, a.hasHeld = a.held+c.calls, true
		a.meter.Add(tuning.MomentOf(now.Mono), max(a.period, 1), c.calls) // the limit may just have been deleted
		t.enqueue(&debit{book: a, id: id}, true)
		a.mu.Unlock()
	}
}

// EndHold undoes Hold.
func (t *Table) EndHold(bill *Bill) {
	for _, c := range bill.heldBy {
		id := c.account
		a := t.book(id)
		a.mu.Lock()
		a.held -= c.calls
		t.enqueue(&debit{book: a, id: id}, true) // or the holder would go on fetching for it
		a.mu.Unlock()
	}
	bill.heldBy = bill.heldBy[:0]
}

// A claim is what a held call adds to one account's demand.
type claim struct {
	account uint32
	calls   int64
}

func (b *Bill) isHeldBy(id uint32) bool {
	for i := range b.heldBy {
		if b.heldBy[i].account == id {
			return true
		}
	}
	return false
}
