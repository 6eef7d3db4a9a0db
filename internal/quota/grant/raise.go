package grant

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A lowering to below what a window has spent leaves debts that no gate can pay. A raise that undoes only a part of it gives
// every gate units, and those that the debtors are owed must not be spent before they have collected them.
//
// A debtor asks every gate, and takes all that they and the reserve have. So a debt can be outstanding only if this gate has been
// asked, has no units, and sees none in the reserve. Then it holds its gains: it withholds all that its opening, seats and draws grow by,
// until the debtors have had as long as a lowering gives them. Any other raise can be spent at once.
//
// Like a lowering, this only holds units back.

// SetNew says whether the gate joined so lately that debtors may not have asked it yet.
func (t *Table) SetNew(isNew bool) { t.isNew = isNew }

// NoteAsked records that a debtor has asked for units of a window.
// Of the steps that CountUnclaimed has counted, no more than so many stand.
func (t *Table) NoteAsked(id uint32, w account.Window, steps uint8) {
	t.withAward(id, w, func(_ *book, held *award) { held.asked, held.unclaimed = true, min(held.unclaimed, steps) })
}

// CountUnclaimed is called at each step of settling. It returns for how many steps there have been units, withheld
// here or in the reserve, that a debtor would have taken.
func (t *Table) CountUnclaimed(id uint32, w account.Window) (steps uint8) {
	t.withBalance(id, w, func(a *book, b *balance) {
		held := a.editAward(b.number)
		if held == nil {
			return
		}
		if b.units >= 0 && (held.withheld > 0 || held.holdsGains && t.deal.Load().Drawable(&a.terms, w) > 0) {
			steps = min(held.unclaimed, math.MaxUint8-1) + 1
		}
		held.unclaimed = steps
	})
	return steps
}

// NotePaid records that no gate is in debt in a window, so that the next raise need not be held.
func (t *Table) NotePaid(id uint32, w account.Window) {
	t.withAward(id, w, func(_ *book, held *award) { held.asked = false })
}

// AskedUnder returns the limit that a window was lowered from, if a debtor has asked for its units, and otherwise zero.
func (t *Table) AskedUnder(id uint32, w account.Window) int64 {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	if held := a.awardOf(a.period.Number(w.Start)); held.asked || held.holdsGains {
		return a.terms.Ceiling(w)
	}
	return 0
}

// InheritAsked is called before a hand-over is taken from a gate that had been asked. A raise may have made its opening grow on the way.
func (t *Table) InheritAsked(id uint32, w account.Window, under int64) {
	t.withAward(id, w, func(a *book, held *award) {
		if held.asked = true; a.limit < under {
			t.holdGainsIfEmpty(a, w)
		}
	})
}

// HoldsGains reports whether a draw from a window's reserve would be withheld.
func (t *Table) HoldsGains(id uint32, w account.Window) bool {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.holdsGains(a.period.Number(w.Start))
}

func (a *book) holdsGains(number uint32) bool { return a.hasAwards && a.awardOf(number).holdsGains }

// StopHoldingGains is called once the debtors have had their time. What is withheld stays so until Release.
func (t *Table) StopHoldingGains(id uint32, w account.Window) {
	t.withAward(id, w, func(_ *book, held *award) { held.holdsGains = false })
}

// withAward calls use with the award of a window that is in use, even if the gate cannot open that window yet.
func (t *Table) withAward(id uint32, w account.Window, use func(*book, *award)) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	number, open := a.period.Number(w.Start), a.period.Number(account.TimeOf(t.holderTime.Wall))
	if a.period.Settles() && number <= open+1 { // a window further ahead would take the place of one that is in use
		if held := a.editAward(number); held != nil {
			use(a, held)
		}
	}
}

// prepareForRaise is called before an account takes terms with a higher limit.
func (t *Table) prepareForRaise(a *book, next *account.Account) {
	if !a.period.Settles() {
		return
	}
	// The next window has spent nothing, so it has the units to pay all of its debts.
	w := a.period.At(account.TimeOf(t.holderTime.Wall))
	held := a.awardOf(a.period.Number(w.Start))
	if next.LoweredIn(w) && (held.asked || t.isNew) {
		t.holdGainsIfEmpty(a, w)
	}
}

func (t *Table) holdGainsIfEmpty(a *book, w account.Window) {
	number := a.period.Number(w.Start)
	if b := t.balance(a, number); b != nil && b.units > 0 || t.deal.Load().Drawable(&a.terms, w) > 0 {
		return
	}
	if held := a.editAward(number); held != nil {
		if held.withheld == 0 {
			held.unclaimed = 0
		}
		held.holdsGains = true
	}
}

// withholdGain is called when open has added units to a balance. Those that have paid the gate's own debt are no longer there to take.
func (a *book) withholdGain(b *balance, gain int64) {
	if b.units > 0 && a.holdsGains(b.number) {
		units := min(gain, b.units)
		b.units -= units
		a.editAward(b.number).withheld += units
	}
}
