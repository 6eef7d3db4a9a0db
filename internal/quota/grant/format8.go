package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// rememberCeiling notes the limit from before a lowering, for the windows whose edits format 8's log forgets.
func (t *Table) rememberCeiling(a *book, before int64) {
	open := a.period.Number(account.TimeOf(t.holderTime.Wall))
	for number := open; number <= open+1; number++ {
		if held := a.editAward(number); held != nil && !a.period.KeepsEdits(true) {
			held.ceiling = max(held.ceiling, before)
		}
	}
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
