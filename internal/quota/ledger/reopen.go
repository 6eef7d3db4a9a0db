package ledger

import (
	"cmp"
	"math/bits"
	"sort"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Nobody can show that forfeited units were not spent, so they cannot be given back. An operator can grant as many new ones.
// That raises the one window's limit, and Division.Granted says by how much.

// reopen grants an account's open window as much as is neither known to be spent nor within reach: what crashes took, what is
// in doubt, what silent regions have, and what a restore closed. It returns the amount.
func (l *Ledger) reopen(id uint32) (granted int64) {
	a := l.long.Account(id)
	if a == nil {
		return 0
	}
	w := a.Period.At(l.time)
	before := l.long.Divide(a, w).Granted
	if l.long.Closed(a, w) {
		l.reopenClosed(a, w)
	} else {
		l.editTerms(a, func(*nodev1.LongTermsRow) {}) // so that gates no longer take the window for spent
		for region := range MaxRegions {
			l.replaceLosses(a, w, region)
		}
		l.payDebts(a, w)
	}
	return l.long.Divide(a, w).Granted - before
}

// reopenClosed opens a window that an earlier epoch has used, less what that was known to have spent.
func (l *Ledger) reopenClosed(a *LongAccount, w Window) {
	if forgotten := a.terms.GetLeftSpent() - a.Spent(w); Time(a.terms.GetLeftEnd()) == w.End && forgotten > 0 {
		s := a.Share(w, 0)
		s.Used, s.Spent = s.Used+forgotten, s.Spent+forgotten
		l.putShare(a, 0, s)
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) {
		t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index
		t.ReopenedWhole, t.ReopenedLess = true, a.Spent(w)
	})
	l.clearDoubts(a, w)
	l.coverDebts(a, w)
}

// clearDoubts records that no doubted spender has any of a window that has just been opened afresh.
func (l *Ledger) clearDoubts(a *LongAccount, w Window) {
	for region := range MaxRegions {
		if s := a.Share(w, region); l.long.doubt(a, w, region) != nil {
			s.Doubt = &nodev1.Doubt{Ceiling: a.Limit, Index: l.index}
			l.putShare(a, region, s)
		}
	}
}

// replaceLosses is reopen for one region.
func (l *Ledger) replaceLosses(a *LongAccount, w Window, region int) {
	s, doubt := a.Share(w, region), l.long.doubt(a, w, region)
	lost, inDoubt := l.long.costOfLoss(a, w, region, s)-grantedUnder(s.Grant, a.Limit), l.long.InDoubt(a, w, region)
	units := max(lost+inDoubt, 0)
	if units > 0 {
		units = max(min(units, l.long.unreplaced(a, w)), 0)
	}

	// A silent region's units are taken from it. That replaces those in doubt too, unless an earlier grant has.
	var taken, takenFromDoubt int64
	silent := l.long.OutOfReach(a, w, region)
	if silent {
		takenFromDoubt = units - min(max(lost, 0), units)
		taken = max(l.long.Divide(a, w).Shares[region]-s.Spent-(inDoubt-takenFromDoubt), 0)
		takenFromDoubt = min(takenFromDoubt, taken)
		units -= takenFromDoubt
	}
	if units == 0 && taken == 0 {
		return
	}
	if doubt != nil { // it is recorded now, or a later broker would count the grant as in doubt too
		mark := max(doubt.Mark-takenFromDoubt, doubt.Spent) // after a lowering, some stays in doubt under the higher limit
		s.Doubt = &nodev1.Doubt{Mark: mark, Spent: doubt.Spent, Ceiling: doubt.Ceiling, Index: cmp.Or(doubt.Index, l.index)}
		s.Doubt.LentUnder, s.Doubt.Lost = l.long.doubtedUnder(a, w, region)
	}
	s.Grant = l.long.raiseGrant(a, w, region, s, doubt != nil, units)
	if units > 0 && !l.long.InFormat8() { // the grant is in their place, so a tenant that spends it need not wait for them
		s.Holdings = nil
	}
	if silent {
		s.Grant.Taken = Bounded(s.Grant.Taken + taken)
		s.Moved -= taken + units
	}
	l.putShare(a, region, s)
}

// raiseGrant returns a copy of a share's grant that leaves the region so many more units. After a lowering, the grant may have to rise by more,
// since a loss is set against what the grant has shrunk by, and that becomes less. inDoubt says that the share's record of doubt counts.
func (l *Long) raiseGrant(a *LongAccount, w Window, region int, s Share, inDoubt bool, units int64) *nodev1.Grant {
	old := s.Grant
	if d := s.Doubt; inDoubt && d.Mark > d.Spent {
		s.Lost, s.LostUnder = s.Lost+d.Mark-d.Spent, max(s.LostUnder, d.Ceiling)
	}
	raise := func(by int64) (left int64) {
		g := &nodev1.Grant{Units: Bounded(old.GetUnits() + by), Under: old.GetUnder(), Least: old.GetLeast(), Taken: old.GetTaken()}
		if by > 0 && g.Under > a.Limit {
			g.Least = min(grantedUnder(old, a.Limit)+by, g.Units)
		} else if by > 0 {
			g.Under = a.Limit
		}
		s.Grant = g
		return grantedUnder(g, a.Limit) - l.costOfLoss(a, w, region, s)
	}
	wanted, most := raise(0)+units, int(old.GetUnits()-grantedUnder(old, a.Limit))
	raise(units + int64(sort.Search(most, func(more int) bool { return raise(units+int64(more)) >= wanted })))
	return s.Grant
}

// unreplaced returns what a window has lost or has in doubt, less all of its grants. A grant for a doubt that came
// to nothing counts against later losses, so that no reopening leaves more than the limit less what is known to be spent.
func (l *Long) unreplaced(a *LongAccount, w Window) int64 {
	d := l.Divide(a, w)
	units := d.Lost - d.Granted
	for region := range MaxRegions {
		units += l.InDoubt(a, w, region)
	}
	return units
}

// grantedUnder returns what a grant, which may be nil, adds to a region's share under some limit. It is never less under a higher one.
func grantedUnder(g *nodev1.Grant, limit int64) int64 {
	if limit >= g.GetUnder() {
		return g.GetUnits()
	}
	return max(mulDiv(g.Units, limit, g.Under), g.Least)
}

// mulDiv returns units*part/whole, rounded down, for a part that is no more than the whole.
func mulDiv(units, part, whole int64) int64 {
	hi, lo := bits.Mul64(uint64(units), uint64(part))
	quotient, _ := bits.Div64(hi, lo, uint64(whole))
	return int64(quotient)
}

// grantedAgain returns how many units of a window may be spent twice, because all of it was opened afresh.
func (l *Long) grantedAgain(a *LongAccount, w Window) int64 {
	restarted := Time(a.terms.GetRestarted())
	switch {
	case a.terms.GetReopenedWhole() && Time(a.terms.ReopenedEnd) == w.End:
		return max(a.Limit-a.terms.ReopenedLess, 0)
	case l.Deal.GrantedAgain(w) || restarted != 0 && w.Start <= restarted.Add(NearEdge):
		return a.Limit
	}
	return 0
}

// reopenFuture reopens what no list of accounts can name: the accounts that are yet to be made, and the windows
// that are yet to begin. Those are closed if the log passed through them before its time was put back.
func (l *Ledger) reopenFuture() {
	l.reopenNew = true
	if l.deal.Reopened() {
		return
	}
	l.update.ReopenedAfter = int64(l.time.Add(closedMargin))
	l.deal = l.deal.Update(&nodev1.LedgerUpdate{ReopenedAfter: l.update.ReopenedAfter})
	l.long.setDeal(l.deal)
	l.longUpdate()
}

// restart has an account's open window count from zero, which is a grant of its whole limit. It is for a window of which a thief
// has forged reports. The account is made anew under the same ID, so that every broker and gate forgets those too.
func (l *Ledger) restart(id uint32) (granted int64) {
	old := l.long.Account(id)
	if old == nil || old.Closes != 0 {
		return 0
	}
	w := old.Period.At(l.time)
	highest := *old // earlier grants may have been spent before a lowering shrank them
	highest.Limit = l.long.ceiling(old, w)
	before := l.long.Divide(&highest, w).Granted
	account := l.accounts[id]
	account.Created, account.Born = l.index, l.time.Add(birthAhead)
	l.publish(account)
	l.editTerms(l.long.Account(id), func(t *nodev1.LongTermsRow) {
		t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index
		t.ReopenedWhole, t.ReopenedLess, t.Restarted = true, -Bounded(before), int64(l.time)
	})
	l.clearDoubts(l.long.Account(id), w)
	return account.Limit
}

// RestartedSince reports whether a node that knew this time of the log may not have heard that the account counts from zero.
func (a *LongAccount) RestartedSince(t Time) bool {
	return a.terms.GetRestarted() != 0 && t <= Time(a.terms.Restarted)
}

// noteLeap is called at the start of each entry, before the ledger takes its time.
func (l *Ledger) noteLeap(e Entry) {
	const leap = 30 * time.Minute // a shorter one cannot reach the window after next
	if e.Time.Sub(l.time) > leap {
		l.leaptFrom = min(l.time, cmp.Or(e.Settled, l.time))
	}
}

// keepSpent is called before a share of the window with the given end is written. An account has room for only two windows.
// If that share would replace one of the window that the log's time leapt out of, this keeps what was spent of that, in case the time is put back.
func (l *Ledger) keepSpent(a *LongAccount, end Time) {
	if l.leaptFrom == 0 {
		return
	}
	left := a.Period.At(l.leaptFrom)
	replaces := end > left.End && a.Period.Number(end-1)%2 == a.Period.Number(left.Start)%2
	spent := a.Spent(left)
	if replaces && spent > 0 && (Time(a.terms.GetLeftEnd()) != left.End || spent > a.terms.GetLeftSpent()) {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.LeftEnd, t.LeftSpent = int64(left.End), spent })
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
// Begin and End, while the window is closed, so that no gate of this epoch can have used it.
func (l *Ledger) CarrySpent(id uint32, w Window, units int64) {
	a := l.long.Account(id)
	if a == nil || w != a.Period.At(w.Start) || w.End <= l.time {
		return
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) { t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index })
	s, unrecorded := a.Share(w, 0), Bounded(units-a.Spent(w)) // the shares keep what an earlier epoch knew to be spent
	s.Used, s.Spent = s.Used+unrecorded, s.Spent+unrecorded
	l.putShare(a, 0, s)
	l.coverDebts(a, w)
}
