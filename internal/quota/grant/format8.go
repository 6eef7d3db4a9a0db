package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// In format 8 no gate may be there to pledge for a missing debtor. So at a lowering each gate withholds a part of the units that it has
// received from others: as large a part as any giver's own source has shrunk by. What is left adds up to no more than the new limit.

// withholdUnasked does that, for a lowering from before.
func (t *Table) withholdUnasked(a *book, before int64) {
	open := a.period.Number(account.TimeOf(t.holderTime.Wall))
	for number := open; number <= open+1; number++ {
		if held := a.editAward(number); held != nil && !a.period.KeepsEdits(true) {
			held.ceiling = max(held.ceiling, before)
		}
	}
	t.inUse(a, func(b *balance) {
		if held := a.editAward(b.number); held != nil {
			received := max(b.units+b.spent-b.issued, 0)
			units := min(received-t.deal.Load().Shrink(&a.terms, a.period.Window(b.number), before, received), max(b.units, 0))
			b.units, held.withheld = b.units-units, held.withheld+units
		}
	})
}

// Ceiling is Account.Ceiling, but also knows of the lowerings that format 8's log forgets.
func (t *Table) Ceiling(id uint32, w account.Window) int64 {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.ceiling(w)
}

func (a *book) ceiling(w account.Window) int64 {
	return max(a.terms.Ceiling(w), a.awardOf(a.period.Number(w.Start)).ceiling)
}

// NoteCeiling takes another gate's word for a window's Ceiling, since this one may have started after the lowering.
func (t *Table) NoteCeiling(id uint32, w account.Window, ceiling int64) {
	t.withAward(id, w, func(_ *book, held *award) { held.ceiling = max(held.ceiling, ceiling) })
}
