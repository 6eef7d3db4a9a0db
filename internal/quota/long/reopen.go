package long

import (
	"cmp"
	"math/bits"
	"sort"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Nobody can show that forfeited units were not spent, so they cannot be given back. An operator can grant as many new ones.
// That raises the one window's limit, and Division.Granted says by how much.

// Reopen grants an account's open window as much as is neither known to be spent nor within reach: what crashes took, what is
// in doubt, what silent regions have, what a shadow may have counted, and what a restore closed. It returns the amount.
func (l *Writer) Reopen(id uint32) (granted int64) {
	a := l.Account(id)
	if a == nil {
		return 0
	}
	w := a.Period.At(l.Time)
	before := l.Divide(a, w).Granted
	if l.Closed(a, w) {
		l.reopenClosed(a, w)
		l.writeOffCounts(a, w, l.Divide(a, w).Granted-before)
	} else {
		l.editTerms(a, func(*nodev1.LongTermsRow) {}) // so that gates no longer take the window for spent
		for region := range account.MaxRegions {
			l.replaceLosses(a, w, region)
		}
		l.writeOffCounts(a, w, l.Divide(a, w).Granted-before)
		l.payDebts(a, w)
	}
	if next, isNear := l.Window(a, a.Period.At(w.End).End); isNear && l.Closed(a, next) && !l.Deal.BeforeFormat10() {
		l.reopenClosed(a, next) // a new epoch closes windows some seconds ahead
	}
	return l.Divide(a, w).Granted - before
}

// reopenClosed opens a window that an earlier epoch has used, less what that was known to have spent.
func (l *Writer) reopenClosed(a *Account, w account.Window) {
	if forgotten := a.terms.GetLeftSpent() - a.Spent(w); account.Time(a.terms.GetLeftEnd()) == w.End && forgotten > 0 {
		s := a.Share(w, 0)
		s.Used, s.Spent = s.Used+forgotten, s.Spent+forgotten
		l.putShare(a, 0, s)
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) { l.noteReopening(t, w, a.Spent(w)) })
	l.clearDoubts(a, w)
	l.coverDebts(a, w)
}

// noteReopening records in a row that a window is granted again, less so many units. It keeps the reopening of the latest other window.
func (l *Writer) noteReopening(t *nodev1.LongTermsRow, w account.Window, less int64) {
	if t.OtherReopening.GetEnd() == int64(w.End) {
		t.OtherReopening = nil
	}
	if t.ReopenedEnd != int64(w.End) && t.ReopenedEnd > t.OtherReopening.GetEnd() && !l.Deal.BeforeFormat10() {
		t.OtherReopening = &nodev1.ReopenedWindow{End: t.ReopenedEnd, Index: t.ReopenedIndex, Whole: t.ReopenedWhole, Less: t.ReopenedLess}
	}
	t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index
	t.ReopenedWhole, t.ReopenedLess = true, less
}

// A reopening says that an entry opened a window afresh. If whole is set, that granted its limit again, less so many units.
type reopening struct {
	index uint64
	whole bool
	less  int64
}

// reopeningOf returns a window's last reopening, which is zero if it has had none.
func (a *Account) reopeningOf(w account.Window) reopening {
	switch t, other := a.terms, a.terms.GetOtherReopening(); int64(w.End) {
	case t.GetReopenedEnd():
		return reopening{t.GetReopenedIndex(), t.GetReopenedWhole(), t.GetReopenedLess()}
	case other.GetEnd():
		return reopening{other.GetIndex(), other.GetWhole(), other.GetLess()}
	}
	return reopening{}
}

// clearDoubts records that no doubted spender has any of a window that has just been opened afresh.
func (l *Writer) clearDoubts(a *Account, w account.Window) {
	for region := range account.MaxRegions {
		if s := a.Share(w, region); l.doubt(a, w, region) != nil {
			s.Doubt = &nodev1.Doubt{Ceiling: a.Limit, Index: l.index}
			l.putShare(a, region, s)
		}
	}
}

// replaceLosses is Reopen for one region.
func (l *Writer) replaceLosses(a *Account, w account.Window, region int) {
	s, doubt := a.Share(w, region), l.doubt(a, w, region)
	lost, inDoubt := l.costOfLoss(a, w, region, s)-grantedUnder(s.Grant, a.Limit), l.InDoubt(a, w, region)
	units := max(lost+inDoubt, 0)
	if units > 0 {
		units = max(min(units, l.unreplaced(a, w)), 0)
	}

	// A silent region's units are taken from it. That replaces those in doubt too, unless an earlier grant has.
	var taken, takenFromDoubt int64
	silent := l.OutOfReach(a, w, region)
	if silent {
		takenFromDoubt = units - min(max(lost, 0), units)
		taken = max(l.Divide(a, w).Shares[region]+l.beyondShare(a, w, region)-s.Spent-(inDoubt-takenFromDoubt), 0)
		takenFromDoubt = min(takenFromDoubt, taken)
		units -= takenFromDoubt
	}
	if units == 0 && taken == 0 {
		return
	}
	if doubt != nil { // it is recorded now, or a later broker would count the grant as in doubt too
		mark := max(doubt.Mark-takenFromDoubt, doubt.Spent) // after a lowering, some stays in doubt under the higher limit
		s.Doubt = &nodev1.Doubt{Mark: mark, Spent: doubt.Spent, Ceiling: doubt.Ceiling, Index: cmp.Or(doubt.Index, l.index)}
		s.Doubt.LentUnder, s.Doubt.Lost = l.doubtedUnder(a, w, region)
	}
	s.Grant = l.raiseGrant(a, w, region, s, doubt != nil, units)
	if units > 0 && !l.Deal.InFormat8() { // the grant is in their place, so a tenant that spends it need not wait for them
		s.Holdings = nil
	}
	if silent {
		s.Grant.Taken = account.Bounded(s.Grant.Taken + taken)
		s.Moved -= taken + units
	}
	l.putShare(a, region, s)
}

// raiseGrant returns a copy of a share's grant that leaves the region so many more units. After a lowering, the grant may have to rise by more,
// since a loss is set against what the grant has shrunk by, and that becomes less. inDoubt says that the share's record of doubt counts.
func (l *Record) raiseGrant(a *Account, w account.Window, region int, s Share, inDoubt bool, units int64) *nodev1.Grant {
	old := s.Grant
	if d := s.Doubt; inDoubt && d.Mark > d.Spent {
		s.Lost, s.LostUnder = s.Lost+d.Mark-d.Spent, max(s.LostUnder, d.Ceiling)
	}
	raise := func(by int64) (left int64) {
		g := &nodev1.Grant{Units: account.Bounded(old.GetUnits() + by), Under: old.GetUnder(), Least: old.GetLeast(), Taken: old.GetTaken()}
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

// unreplaced returns what a window has lost or has in doubt, less all of its grants. Before format 10, a grant for a doubt that came
// to nothing counts against later losses, so that no reopening leaves more than the limit less what is known to be spent.
func (l *Record) unreplaced(a *Account, w account.Window) int64 {
	d := l.Divide(a, w)
	units := d.Lost - d.Granted
	for region := range account.MaxRegions {
		units += l.InDoubt(a, w, region)
	}
	return units
}

// GrantInForce returns what a region's grant adds to its share, while so many of its units are in doubt. A grant replaces units,
// so it is worth no more than the region has lost or may yet lose. Before format 10 it outlasts a doubt that comes to nothing.
func (l *Record) GrantInForce(a *Account, w account.Window, region int, inDoubt int64) int64 {
	s := a.Share(w, region)
	granted := grantedUnder(s.Grant, a.Limit)
	if granted == 0 || l.Deal.BeforeFormat10() {
		return granted
	}
	return min(granted, l.costOfLoss(a, w, region, s)+inDoubt)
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
func (l *Record) grantedAgain(a *Account, w account.Window) int64 {
	restarted := account.Time(a.terms.GetRestarted())
	limit, isRestarted := a.Limit, restarted != 0 && w.Start <= restarted.Add(NearEdge)
	// A later raise adds nothing to what a restart forgot. But an earlier epoch may have had any limit.
	if under := a.terms.GetRestartedUnder(); isRestarted && under > 0 && !l.Deal.Closed(w) && !l.Deal.GrantedAgain(w) {
		limit = min(limit, under)
	}
	switch r := a.reopeningOf(w); {
	case r.whole:
		return max(limit-r.less, 0)
	case l.Deal.GrantedAgain(w) || isRestarted:
		return limit
	}
	return 0
}

// Restart has an account's open window count from zero, which is a grant of its whole limit. It is for a window of which a thief
// has forged reports. remake must make the account anew under the same ID, so that every broker and gate forgets those too.
func (l *Writer) Restart(id uint32, remake func(id uint32)) (granted int64) {
	old := l.Account(id)
	if old == nil || old.Closes != 0 {
		return 0
	}
	w := old.Period.At(l.Time)
	highest := *old // earlier grants may have been spent before a lowering shrank them
	ceiling := l.ceiling(old, w)
	highest.Limit = max(ceiling, old.terms.GetRestartedUnder())
	before := l.Divide(&highest, w).Granted
	remake(id)
	l.editTerms(l.Account(id), func(t *nodev1.LongTermsRow) {
		l.noteReopening(t, w, -account.Bounded(before))
		if t.Restarted = int64(l.Time); !l.Deal.BeforeFormat10() {
			t.RestartedUnder = ceiling
		}
	})
	l.clearDoubts(l.Account(id), w)
	return old.Limit
}

// RestartedSince reports whether a node that knew this time of the log may not have heard that the account counts from zero.
func (a *Account) RestartedSince(t account.Time) bool {
	return a.terms.GetRestarted() != 0 && t <= account.Time(a.terms.Restarted)
}

// keepSpent is called before a share of the window with the given end is written. An account has room for only two windows.
// If that share would replace one of the window that the log's time leapt out of, this keeps what was spent of that, in case the time is put back.
func (l *Writer) keepSpent(a *Account, end account.Time) {
	if l.LeaptFrom == 0 {
		return
	}
	left := a.Period.At(l.LeaptFrom)
	replaces := end > left.End && a.Period.Number(end-1)%2 == a.Period.Number(left.Start)%2
	spent := a.Spent(left)
	kept := account.Time(a.terms.GetLeftEnd()) == left.End && spent <= a.terms.GetLeftSpent()
	if replaces && spent > 0 && !kept {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.LeftEnd, t.LeftSpent = int64(left.End), spent })
	}
}

// coverDebts moves units to the regions that have spent more than their shares. No gate may have units of the window.
func (l *Writer) coverDebts(a *Account, w account.Window) {
	for region, s := range a.Shares(w) {
		if debt := s.Spent - l.Divide(a, w).Shares[region]; debt > 0 {
			l.moveToReserve(a, w, debt, func(other int) bool { return other != region })
			covered := a.Share(w, region)
			covered.Moved += min(debt, max(l.Divide(a, w).Reserve, 0))
			l.putShare(a, region, covered)
		}
	}
}

// CarrySpent opens a long window of which an earlier format had spent, or may have spent, so many units. Call it between
// Begin and End, while the window is closed, so that no gate of this epoch can have used it.
func (l *Writer) CarrySpent(id uint32, w account.Window, units int64) {
	a := l.Account(id)
	if a == nil || w != a.Period.At(w.Start) || w.End <= l.Time {
		return
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) { t.ReopenedEnd, t.ReopenedIndex = int64(w.End), l.index })
	s, unrecorded := a.Share(w, 0), account.Bounded(units-a.Spent(w)) // the shares keep what an earlier epoch knew to be spent
	s.Used, s.Spent = s.Used+unrecorded, s.Spent+unrecorded
	l.putShare(a, 0, s)
	l.coverDebts(a, w)
}
