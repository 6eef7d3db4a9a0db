package book

import (
	"math"
	"slices"
)

// A prepaid balance is one window that never ends, with a limit of zero. Grants raise it, and so add to its reserve.
//
// Nothing of it is dealt by formula, since the book forgets old deals. Every unit leaves the reserve in a move, which is kept for good.
// It is never closed either. A new epoch withholds what the last may have spent, and later grants can be spent at once.

// Forever is the period of a prepaid balance. Its one window ends in 2106, so its account never retires.
const Forever Period = math.MaxUint32

// IsBalance reports whether the account is a prepaid balance.
func (a *Account) IsBalance() bool { return a.Period == Forever }

// IsForever reports whether the window is that of a prepaid balance.
func (w Window) IsForever() bool { return w.End == Time(Forever)*1000 }

// Credits is what the log knows of a balance that concerns no line.
type Credits struct {
	// These are the totals of all its grants, and of those that have been cancelled. Neither ever falls.
	Credited, Cancelled int64
	// Withheld is kept from the reserve until an operator reopens the balance, since a lost history may have spent it.
	Withheld int64

	spentAtGrant int64 // what was gone at the last grant; notify goes by the rest
}

// Net returns the units of the grants that stand.
func (c Credits) Net() int64 { return c.Credited - c.Cancelled }

// Credits returns an account's, which are zero unless it is a balance.
func (b *Book) Credits(id uint32) Credits { return b.Reopening(id, Forever.At(0)).Credits }

// inLaterEpoch withholds all that is not known to be spent.
func (c Credits) inLaterEpoch(spent int64) Credits {
	c.Withheld, c.spentAtGrant = max(c.Net()-spent, 0), max(c.Net(), spent)
	return c
}

// Credit adds a grant to a balance.
func (l *Ledger) Credit(id uint32, units int64) {
	l.editReopening(id, Forever.At(0), func(r *Reopening) { r.Credited += units })
	l.stock(id, units)
}

// CreditWithheld adds a grant that a lost history had made, and so may have spent.
func (l *Ledger) CreditWithheld(id uint32, units int64) {
	l.editReopening(id, Forever.At(0), func(r *Reopening) {
		r.Credited, r.Withheld, r.spentAtGrant = r.Credited+units, r.Withheld+units, r.spentAtGrant+units
	})
}

// Cancel takes a grant back. Like a lowering, that may leave the reserve negative. What has been spent is then owed from later grants.
func (l *Ledger) Cancel(id uint32, units int64) {
	l.editReopening(id, Forever.At(0), func(r *Reopening) { r.Cancelled += units })
}

// release ends the withholding of a balance's units, and returns how many they were. The next forfeit is news again.
func (l *Ledger) release(id uint32) (units int64) {
	if told := l.book.told[id]; len(told) > 0 && told[0].forfeit {
		told[0].forfeit = false
		l.publish(accountRow, id)
	}
	if units = l.book.Credits(id).Withheld; units > 0 {
		l.editReopening(id, Forever.At(0), func(r *Reopening) { r.Withheld = 0 })
		l.stock(id, units)
	}
	return units
}

// stock follows a rise of a balance's reserve. It draws for each line what a month of that size would deal it, or else the first call in
// every region would be refused. The percentages of notify then begin again, of all that is left.
func (l *Ledger) stock(id uint32, units int64) {
	b, w := l.book, Forever.At(0)
	l.editReopening(id, w, func(r *Reopening) { r.spentAtGrant = b.reportedGone(id, 0) })
	for i := range b.told[id] {
		b.told[id][i].percent = 0
	}
	for _, m := range slices.Clone(b.moves(id)) { // a line whose calls have cost more than it had is paid first, or others would spend the grant
		owed := min(m.Spent-(m.drawn-m.deposited+m.Traded), b.Reserve(id, w, Never))
		if owed > 0 && slices.ContainsFunc(b.posts[:], func(p *Post) bool { return p != nil && p.Line == m.line }) {
			l.editMove(id, w, m.line, func(m *move) { m.drawn += owed })
		}
	}
	if reserve := b.Reserve(id, w, Never); reserve > 0 { // so there is a deal
		var r Regime
		var scratch [1]step
		b.regime(&r, id, b.steps(id, &scratch), b.time)
		l.drawBases(id, w, &r, min(dealtOf(units, r.Cost), reserve))
	}
}

// drawBases draws some units of a window, and divides them among the lines as a regime would deal them.
func (l *Ledger) drawBases(id uint32, w Window, r *Regime, units int64) {
	var bases [MaxRegions]Share
	r.Whole.Flow = float64(units)
	r.Bases(&bases)
	for region, base := range bases {
		if line := r.Deal.Lines[region]; base.Flow > 0 && line == l.book.Post(region).Line {
			l.editMove(id, w, line, func(m *move) { m.drawn += int64(base.Flow) })
		}
	}
}

func dealtOf(units, cost int64) int64 { return (&terms{limit: units, cost: cost}).dealt(Forever) }

// reportedGone returns what the log knows to be gone from a balance, apart from what one line has spent.
func (b *Book) reportedGone(id uint32, but Line) int64 {
	r := b.Reopening(id, Forever.At(0))
	return r.SpentEarlier + r.Withheld + b.SpentByOthers(id, but)
}

// SpentByOthers returns what all lines but one have reported of a balance in this epoch.
func (b *Book) SpentByOthers(id uint32, but Line) (spent int64) {
	for _, m := range b.moves(id) {
		if m.line != but {
			spent += m.Spent
		}
	}
	return spent
}

// AsWindow gives a balance's regime the limit, and the whole, of a window that is about as large as what is left. Amounts are tuned
// by those, and nothing may be spent by them.
func (b *Book) AsWindow(id uint32, r *Regime) {
	r.Limit = max(b.Reserve(id, Forever.At(0), Never), min(b.Credits(id).Net(), leastCalls*r.Cost))
	r.Whole.Flow = float64(dealtOf(r.Limit, r.Cost))
}
