package ledger

import nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"

// reopen gives back all of an account's open window that is not known to be spent: what crashes took, what silent
// regions have, and what a restore closed. It is the one operation that may overspend a window, so only an operator can ask for it.
func (l *Ledger) reopen(id uint32) {
	a := l.long.Account(id)
	if a == nil {
		return
	}
	w := a.Period.At(l.time)
	closed := l.long.Closed(a, w)
	l.editTerms(a, func(t *nodev1.LongTermsRow) { t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index })
	for region, s := range a.Shares(w) {
		if s.Lost > 0 {
			restored := *s
			restored.Lost, restored.LostUnder, restored.LostLately = 0, 0, 0
			l.putShare(a, region, restored)
		}
	}
	if closed {
		l.coverDebts(a, w)
	} else {
		l.moveToReserve(a, w, MaxUnits, func(region int) bool { return l.long.OutOfReach(a, w, region) })
	}
}

// coverDebts moves units to the regions that have spent more than their shares. No gate may have units of the window.
func (l *Ledger) coverDebts(a *LongAccount, w Window) {
	for region, s := range a.Shares(w) {
		if debt := s.Spent - l.long.Divide(a, w).Shares[region]; debt > 0 {
			l.moveToReserve(a, w, debt, func(other int) bool { return other != region })
			covered := a.Share(w, region)
			covered.Moved += min(debt, max(l.long.Divide(a, w).Reserve, 0))
			l.putShare(a, region, covered)
		}
	}
}

// CarrySpent opens a long window of which an earlier format had spent, or may have spent, so many units. Call it between
// Begin and End, in the entry that begins an epoch or that creates the account, before any gate can have used the window.
func (l *Ledger) CarrySpent(id uint32, w Window, units int64) {
	a := l.long.Account(id)
	if a == nil || w != a.Period.At(w.Start) || w.End <= l.time {
		return
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) { t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index })
	l.putShare(a, 0, Share{End: w.End, Used: Bounded(units), Spent: Bounded(units)})
	l.coverDebts(a, w)
}
