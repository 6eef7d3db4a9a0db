package grant

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate that lacks a unit of a window of a few seconds borrows it straight from one neighbour, its lender.
// That takes one round trip, and no lock but the account's at either end. Nothing is paid back.
//
// Charge lists what the call lacks. The lender's Give takes the units out of its balance, the borrower's Take
// puts them into its own, and the call is charged again. So a loan is a message like any other. It is safe
// as long as Take sees each answer at most once, and an answer that is lost only loses its units.
//
// These methods may be called from any goroutine.

// A Need is what one call lacks of one window.
type Need struct {
	Lender  uint64 // its incarnation
	Account uint32
	End     account.Time
	Units   int64
	// Likely is what the gate's other calls are expected to need before the window ends.
	Likely int64
}

// Loan returns the request for a need.
func (n Need) Loan() *nodev1.Loan {
	return &nodev1.Loan{Account: n.Account, End: int64(n.End), Units: n.Units, Likely: n.Likely}
}

// askAgainAfter is how long a lender that had nothing is not asked again. Units may reach it from another region at any time.
const askAgainAfter = tuning.TickEvery

// usesLoans reports whether a gate that lacks units of the account borrows them. The caller holds the account's lock.
func (a *book) usesLoans() bool { return tuning.UsesLoans(&a.terms) }

// lender returns the gate to borrow from, or nil. That is the account's holder.
// The holder itself borrows from the next gate. only is set if no third gate can have units of the window.
func (t *Table) lender(a *book, w account.Window) (lender *ledger.Gate, only bool) {
	deal := t.deal.Load()
	rosters := deal.RostersAt(a.terms.DealtAt(w))
	if len(rosters) == 0 {
		return nil, false
	}
	r := rosters[0] // a gate that has left since then goes on lending until its windows have ended
	latest := deal.Latest()
	me := r.Find(t.incarnation)
	others := 0 // the region's other gates that are dealt this window
	if me != nil {
		others = len(r.Regions[me.Region]) - 1
	} else if joined := latest.Find(t.incarnation); joined != nil { // it has just joined, and is dealt nothing of this window
		me = joined
		others = len(r.Regions[me.Region])
	}
	if others == 0 {
		return nil, false
	}
	lender = r.Holder(me.Region, a.terms.Shard)
	if lender == me {
		lender = r.After(me)
	}
	for _, g := range latest.Regions[me.Region] {
		if g.Incarnation != me.Incarnation && g.Incarnation != lender.Incarnation {
			return lender, false
		}
	}
	return lender, others == 1
}

// addNeed puts on the bill what a call lacks of a balance, and reports whether there is a lender to ask.
func (t *Table) addNeed(d *debit, b *balance, now clock.Instant, bill *Bill) bool {
	if !d.usesLoans() || now.Mono < d.skipLenderUntil || t.dealFor(d.book, d.period.Window(b.number)) == nil {
		return false
	}
	w := d.period.Window(b.number)
	lender, _ := t.lender(d.book, w)
	if lender == nil {
		return false
	}
	bill.Needs = append(bill.Needs, Need{Lender: lender.Incarnation, Account: d.id, End: w.End, Units: d.cost - b.units, Likely: d.expectedUnits(w, now)})
	return true
}

// expectedUnits returns the units that the gate's calls are expected to take of the rest of a window.
func (a *book) expectedUnits(w account.Window, now clock.Instant) int64 {
	left := max(w.End.Sub(max(account.TimeOf(now.Wall), w.Start)), 0)
	calls := a.meter.Likely(tuning.MomentOf(now.Mono), float32(left.Seconds()), a.period)
	return min(int64(calls), a.limit/a.cost) * a.cost
}

// withLoanBalance calls use with the balance that a loan names, if there is one.
// It trusts nothing in the loan, which may come from somebody who has stolen a gate's key.
func (t *Table) withLoanBalance(epoch uint64, l *nodev1.Loan, now clock.Instant, use func(*debit, account.Window, *balance)) {
	a := t.book(l.GetAccount())
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	w, ok := a.period.Ending(account.Time(l.End))
	if !ok || !a.usesLoans() || a.terms.Predates(w) {
		return
	}
	// A window further off would take the place of one that is in use.
	number := a.period.Number(w.Start)
	open := a.period.Number(account.TimeOf(now.Wall))
	if deal := t.dealFor(a, w); deal == nil || deal.Epoch != epoch || number+1 < open || number > open+1 {
		return
	}
	if b := t.balance(a, number); b != nil {
		if !b.final {
			t.open(a, b)
		}
		use(&debit{book: a, id: l.Account, cost: a.cost}, w, b)
	}
}

// Give turns a neighbour's requests into their answers, and takes the units that they grant out of this gate's balances.
// The caller must send them once, or lose them.
func (t *Table) Give(loans *nodev1.Loans, now clock.Instant) {
	ids := make([]uint32, 0, fetchedTogether)
	for _, l := range loans.Loans {
		ids = append(ids, l.Account)
	}
	t.Prefetch(ids, now)
	for _, l := range loans.Loans {
		needed, likely := max(l.Units, 0), max(l.Likely, 0)
		// This is the answer if the gate has no such balance.
		l.Units = 0
		l.Likely = 0
		l.Spent = 0
		l.Empty, l.Reached = true, false
		t.withLoanBalance(loans.Epoch, l, now, func(d *debit, w account.Window, b *balance) {
			given := max(min(needed, b.units), 0)
			given += tuning.Advance(b.units-given, d.expectedUnits(w, now), likely, d.cost)
			b.units -= given
			l.Units, l.Spent = given, b.spent
			l.Empty, l.Reached = b.units <= 0, b.reached
			if given > 0 && t.isLow(d.book, b, w, now) {
				t.enqueue(d, true)
			}
		})
	}
}

// Take puts the units of a lender's answers into this gate's balances.
func (t *Table) Take(loans *nodev1.Loans, now clock.Instant) {
	for _, l := range loans.Loans {
		t.withLoanBalance(loans.Epoch, l, now, func(d *debit, w account.Window, b *balance) {
			b.elsewhere = max(b.elsewhere, min(l.Spent, d.limit))
			if l.Units > 0 {
				b.units = min(b.units+min(l.Units, mostUnits), mostUnits)
				b.clearShortage(d.book)
				if b.units > d.cost {
					t.enqueue(d, true) // or the holder would take the region to have less than it has
				}
			}
			if l.Empty {
				t.noteLenderEmpty(d.book, w, b, now)
				b.reached = b.reached || l.Reached
			}
		})
	}
}

// noteLenderEmpty has calls that lack a window ask the holder for a while. If no third gate can have units, they are refused at once.
func (t *Table) noteLenderEmpty(a *book, w account.Window, b *balance, now clock.Instant) {
	if _, only := t.lender(a, w); only {
		b.dryUntil = max(b.dryUntil, now.Mono+askAgainAfter)
	} else {
		a.skipLenderUntil = now.Mono + askAgainAfter
	}
}

// Unanswered is called instead of asking a lender that is behind with its answers. That lender is taken to have nothing.
func (t *Table) Unanswered(n Need, now clock.Instant) {
	t.withLoanBalance(t.deal.Load().Epoch, n.Loan(), now, func(d *debit, w account.Window, b *balance) { t.noteLenderEmpty(d.book, w, b, now) })
}

// Unreachable is called instead of asking a lender to which there is no lane.
// Calls then ask the holder for a while, since it may still reach that gate.
func (t *Table) Unreachable(n Need, now clock.Instant) {
	t.withLoanBalance(t.deal.Load().Epoch, n.Loan(), now, func(d *debit, _ account.Window, _ *balance) { d.skipLenderUntil = now.Mono + askAgainAfter })
}

// LoanTimeout is the longest that a call waits for a lender. It is less than any round trip between regions.
const LoanTimeout = 50 * time.Millisecond
