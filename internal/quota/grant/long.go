package grant

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate is dealt nothing of a long window. Its balance has only what the region's broker has granted it. The sum of
// what it has spent and what it has in hand is its mark, and only Grant raises that. Package broker calls these methods.

// SetLongUntil lets the gate keep balances of the long windows that start by the given time. That time comes
// from the log, so a wrong clock cannot make a later window take the place of one whose mark still matters.
func (t *Table) SetLongUntil(until account.Time) { t.longUntil.Store(int64(until)) }

// SetBroker says whether a call that finds no units of a long window has a broker to wait for.
func (t *Table) SetBroker(answers bool) { t.brokerAnswers.Store(answers) }

// longBalance is balance, for a long window.
func (t *Table) longBalance(a *book, number uint32) *balance {
	b := &a.balances[number%keptWindows]
	if b.number < number && a.period.Window(number).Start <= account.Time(t.longUntil.Load()) {
		*b, a.refusedCalls[number%2] = balance{number: number}, 0
	}
	if b.number != number {
		return nil
	}
	return b
}

// longOutcome is windowOutcome, for a long window.
func (t *Table) longOutcome(d *debit, b *balance, now clock.Instant, mayWait bool, bill *Bill) Outcome {
	switch {
	case b.covers(d) || b.units >= d.cost && b.spent+d.cost <= d.mostOf(b):
		return Paid
	case b.reached || b.spent+b.elsewhere+d.cost > d.mostOf(b) || d.isTooDear(b, now):
		return Reached
	case now.Mono < b.dryUntil && b.unavailable:
		return Unavailable
	case now.Mono < b.dryUntil:
		return Empty
	case mayWait && t.brokerAnswers.Load():
		bill.Lacks = append(bill.Lacks, Lack{d.id, d.period.Window(b.number), d.cost})
		return Wait
	}
	return Unavailable
}

// alertSpender follows a call to a long window. It queues the account if the region is out of units,
// if the balance has fallen below its alarm, or if this is the first call since Sleep.
func (t *Table) alertSpender(d *debit, outcome Outcome) {
	b := d.current
	if b == nil {
		return
	}
	b.units = max(b.units, 0) // a shadow limit spends units that it was never granted
	justEnforced := d.shadow && !d.book.shadow
	if alarmed := outcome == Empty || b.units < b.alarm || justEnforced; alarmed || !d.awake {
		b.alarm = 0
		t.enqueue(d, alarmed)
	}
}

// dropUnits gives up all that the gate has in hand of an account. It is called when the limit is lowered, because
// what was granted under the old limit may add up to more than the new one.
func (a *book) dropUnits() {
	for i := range a.balances {
		a.balances[i].units = 0
	}
}

// A Position is how a long window stands at this gate.
type Position struct {
	Spent, Units int64
	// Refused counts the calls that were refused while the region was out of units.
	Refused int64
	// Held counts the calls that are being held for the account's units.
	Held int64
	// Created is that of the account which the table has under this ID.
	Created uint64
}

// withLong calls use with the balance of a long window, if the gate has one or may keep one.
func (t *Table) withLong(id uint32, w account.Window, use func(*book, *balance)) {
	a := t.book(id)
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.period.Long() || a.period.At(w.Start) != w {
		return
	}
	if b := t.longBalance(a, a.period.Number(w.Start)); b != nil {
		use(a, b)
	}
}

// Position returns how a long window stands at this gate.
func (t *Table) Position(id uint32, w account.Window) Position { return t.Lower(id, w, math.MaxInt64) }

// Lower gives up the gate's units of a long window beyond so many, and returns its position after that.
func (t *Table) Lower(id uint32, w account.Window, keep int64) (p Position) {
	t.withLong(id, w, func(a *book, b *balance) {
		b.units = min(b.units, keep)
		p = Position{Spent: b.spent, Units: b.units, Refused: a.refusedCalls[b.number%2], Held: a.held, Created: a.terms.Created}
	})
	return p
}

// An Answer is what the broker has said of a long window.
type Answer struct {
	// Epoch and Limit are those under which Units were granted.
	Epoch uint64
	Limit int64
	Units int64
	// The rest changes how calls are refused, and never what is allowed.
	Advice
	// Unavailable says that calls are refused until DryUntil because the broker cannot grant units, and not because there are none.
	Unavailable bool
	// Until TooDearUntil, a call that costs TooDear or more is told that the window has too little left for it.
	TooDear      int64
	TooDearUntil time.Duration
	// Low is the fraction of its units at which the gate should ask for more.
	Low float64
}

// Grant takes in the broker's answer to the gate's latest request. It returns false, and adds nothing, if the
// broker went by a higher limit than the gate does. One of the two is behind, and it may be the broker.
func (t *Table) Grant(id uint32, w account.Window, answer Answer) (taken bool) {
	t.withLong(id, w, func(a *book, b *balance) {
		taken = answer.Limit <= a.limit && answer.Epoch == t.deal.Load().Epoch
		if !taken {
			return
		}
		b.units += answer.Units
		b.elsewhere = max(b.elsewhere, answer.Elsewhere)
		b.dryUntil = answer.DryUntil
		b.unavailable = answer.Unavailable
		b.reached = answer.Reached && answer.Limit == a.limit
		if answer.TooDear > 0 && answer.Limit == a.limit {
			a.dear.tooDear, a.dear.tooDearIn, a.dear.tooDearUntil = answer.TooDear, b.number, answer.TooDearUntil
		}
		b.alarm = int64(float64(b.units)*answer.Low + 0.5)
	})
	return taken
}

// Refresh takes in a change to the log's record of a long window, which may have brought the region units.
// spent is what all gates together are known to have spent.
func (t *Table) Refresh(id uint32, w account.Window, spent int64) {
	t.withLong(id, w, func(a *book, b *balance) {
		b.elsewhere = max(b.elsewhere, spent-b.spent)
		b.dryUntil, a.dear.tooDearUntil = 0, 0
		b.reached = false
	})
}

// A correction is how the units of a long window differ from the account's limit.
type correction struct {
	number   uint32 // of the window
	reopened bool   // as in long.Division
	lost     int64  // what crashes have taken
	granted  int64  // what operators have added
}

// correctionOf returns the correction of a window, which is zero if there is none.
func (a *book) correctionOf(number uint32) correction {
	if c := &a.corrections[number%2]; a.hasCorrections && c.number == number {
		return *c
	}
	return correction{}
}

// mostOf returns the most that all gates together can be known to spend of a long window.
func (a *book) mostOf(b *balance) int64 {
	c := a.correctionOf(b.number)
	return a.limit + max(c.granted-c.lost, 0)
}

// showGrants raises the limit in each line of a short window that an operator has granted a second time.
func (t *Table) showGrants(bill *Bill) {
	deal := t.deal.Load()
	for i := 0; deal.Reopened() && i < len(bill.Lines); i++ {
		if line := &bill.Lines[i]; line.RefillSeconds == 0 && !line.Window.Long() && deal.GrantedAgain(line.Window) {
			line.Granted = line.Limit
			line.Limit += line.Granted
		}
	}
}

// Correct takes in what the log says has been lost of a long window, and granted.
func (t *Table) Correct(id uint32, w account.Window, d long.Division) {
	t.withLong(id, w, func(a *book, b *balance) {
		a.corrections[b.number%2] = correction{number: b.number, lost: d.Lost, granted: d.Granted, reopened: d.Reopened}
		a.hasCorrections = a.hasCorrections || d.Lost != 0 || d.Granted != 0 || d.Reopened
	})
}

// showLong completes the line of a call that a long window has paid for.
func (a *book) showLong(d *debit, line *Line) {
	b, c := d.current, a.correctionOf(d.number)
	line.Limit, line.Granted = a.limit+c.granted, c.granted
	line.Remaining = max(line.Limit-c.lost-b.spent-b.elsewhere, 0)
}

// Surrender returns the gate's position in a long window, and sets both its units and its spending to zero.
// What it had spent counts from then on as spent elsewhere.
func (t *Table) Surrender(id uint32, w account.Window) (p Position) {
	t.withLong(id, w, func(a *book, b *balance) {
		p = Position{Spent: b.spent, Units: b.units, Created: a.terms.Created}
		*b, a.refusedCalls[b.number%2] = balance{number: b.number, elsewhere: b.elsewhere + b.spent}, 0
	})
	return p
}

// DryFor is how long a gate that was told its region is out refuses calls without asking again.
const DryFor = 100 * time.Millisecond
