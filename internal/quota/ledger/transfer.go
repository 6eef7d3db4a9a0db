package ledger

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Units of a long window go from one region to another only through the log, which moves each of them exactly once.
// A region gives units to the reserve, and the reserve fills the regions' requests.

// requestLasts is how long the reserve goes on filling a request. A region that is still short asks again.
const requestLasts = 3 * time.Second

// Long returns the record of long windows. It is good until the ledger next changes.
func (l *Ledger) Long() *Long { return l.long }

// longUpdate returns what gates will be told of long windows by this entry.
func (l *Ledger) longUpdate() *nodev1.LongUpdate {
	if l.update.Long == nil {
		l.update.Long = &nodev1.LongUpdate{Time: int64(l.time)}
	}
	return l.update.Long
}

// putShare replaces a region's record of a window, and tells gates.
func (l *Ledger) putShare(a *LongAccount, region int, s Share) {
	l.keepSpent(a, s.End)
	a.setShare(region, s)
	u := l.longUpdate()
	u.Shares = append(u.Shares, s.row(a.ID, region, 0))
	l.dirty[shareKey(a.ID, a.Period.Number(s.End-1)%2, region)] = true
}

func (s Share) row(account uint32, region int, epoch uint64) *nodev1.ShareRow {
	return &nodev1.ShareRow{
		Account: account, Epoch: epoch, End: int64(s.End), Region: uint32(region),
		Moved: s.Moved, Used: s.Used, Lost: s.Lost, LostUnder: s.LostUnder, LostLately: s.LostLately,
		Spent: s.Spent, Want: s.Want, Asked: int64(s.Asked), Urgent: s.Urgent, Doubt: s.Doubt, Grant: s.Grant, Testified: s.Testified,
		LentUnder: s.LentUnder, Holdings: s.Holdings, RaisedTo: s.RaisedTo,
	}
}

// editTerms changes an account's row of terms, and tells gates.
func (l *Ledger) editTerms(a *LongAccount, edit func(*nodev1.LongTermsRow)) {
	terms := &nodev1.LongTermsRow{Account: a.ID}
	if a.terms != nil {
		terms = proto.CloneOf(a.terms)
		terms.Epoch = 0
	}
	edit(terms)
	a.terms = terms
	u := l.longUpdate()
	u.Terms = append(u.Terms, terms)
	l.dirty[rowKey{longTermsRow, uint64(a.ID)}] = true
}

// putLong is called whenever an account's row changes.
func (l *Ledger) putLong(next *Account) {
	first := l.long.Empty() // until there is such an account, gates are not told of horizons
	old := l.long.Account(next.ID)
	if old != nil && old.Created != next.Created {
		l.forgetLong(old)
		old = nil
	}
	var capBefore int64
	if old != nil {
		capBefore = l.long.ceilingBeforeRaises(old, old.Period.At(l.time))
		l.rememberCeiling(old, next)
	}
	l.long.putAccount(*next)
	a := l.long.Account(next.ID)
	if a == nil {
		return
	}
	if old != nil {
		l.keepCap(a, capBefore)
	}
	l.followLongCost(a)
	l.longUpdate() // so that gates hear the log's time
	if first {
		l.publishRegions()
	}
}

// forgetLong deletes the rows of an account whose ID is about to be used again.
func (l *Ledger) forgetLong(a *LongAccount) {
	l.dirty[rowKey{longTermsRow, uint64(a.ID)}] = true
	for parity, shares := range a.shares {
		for region := range shares {
			l.dirty[shareKey(a.ID, uint32(parity), region)] = true
		}
	}
}

// changeShare applies what a broker says of one window.
func (l *Ledger) changeShare(region int, c *nodev1.ShareChange) {
	a := l.long.Account(c.Account)
	if a == nil {
		return
	}
	w, ok := l.long.Window(a, Time(c.End))
	// Units that moved before a window began could have been moved under a limit that does not hold for it.
	if !ok || w.Start > l.time.Add(drawAhead) {
		return
	}
	s := a.Share(w, region)
	s.Spent = max(s.Spent, Bounded(c.Spent))
	if d := c.Doubt; d != nil {
		s.Doubt = &nodev1.Doubt{Mark: Bounded(d.Mark), Spent: Bounded(min(d.Spent, d.Mark)), Ceiling: Bounded(min(d.Ceiling, l.long.ceiling(a, w))), Index: l.index}
		s.Doubt.LentUnder, s.Doubt.Lost = l.long.doubtedUnder(a, w, region)
	}
	s.Holdings = l.long.withHoldings(region, s, nil)
	if c.LendsUnder > 0 {
		s.LentUnder = min(c.LendsUnder, a.Limit)
	}
	s.RaisedTo = max(s.RaisedTo, min(c.RaiseTo, l.long.ceiling(a, w)))
	if c.Give > 0 {
		s.Moved -= min(c.Give, max(l.long.Divide(a, w).Shares[region]-s.Used, 0))
	}
	if c.Want > 0 {
		s.Want = Bounded(c.Want)
		s.Urgent = c.Urgent
		s.Asked = l.time
		for _, other := range a.Shares(w) {
			s.Asked = max(s.Asked, other.Asked+1) // so that a broker can tell which requests are new
		}
	}
	l.putShare(a, region, s)
	if c.Usual {
		l.setUsual(a, region)
	}
	l.followLongCost(a) // an edit of a plan writes no row for each tenant
	l.payDebts(a, w)
	if c.Give > 0 || c.Want > 0 {
		l.fillRequests(a, w)
	}
}

// Bounded cuts a number from another node down to one that is safe to add up.
func Bounded(units int64) int64 { return min(max(units, 0), MaxUnits) }

// payDebts moves units from the reserve to the regions that a lowering has left with less than they have spent.
// Until that is done, other regions' shares show units that do not exist, and a crash would forfeit all that do.
func (l *Ledger) payDebts(a *LongAccount, w Window) {
	if l.long.Closed(a, w) {
		return
	}
	d := l.long.Divide(a, w)
	var debts int64
	for region, s := range a.Shares(w) {
		debts += max(s.Spent-d.Shares[region], 0)
	}
	if debts == 0 && d.Reserve >= 0 {
		return
	}
	l.moveToReserve(a, w, debts, func(region int) bool { return l.long.heldByNoGate(a, w, region) })
	reserve := l.long.Divide(a, w).Reserve
	for region, s := range a.Shares(w) {
		if units := min(s.Spent-d.Shares[region], reserve); units > 0 {
			paid := *s
			paid.Moved += units
			reserve -= units
			l.putShare(a, region, paid)
		}
	}
}

// fillRequests serves the requests that still stand. Those of regions that are refusing calls go first.
func (l *Ledger) fillRequests(a *LongAccount, w Window) {
	for _, urgent := range []bool{true, false} {
		for region, s := range a.Shares(w) {
			if s.Want == 0 || s.Urgent != urgent || l.time.Sub(s.Asked) > requestLasts {
				continue
			}
			if urgent {
				l.moveToReserve(a, w, s.Want, func(other int) bool { return other != region && l.long.heldByNoGate(a, w, other) })
			}
			if units := min(s.Want, l.long.Divide(a, w).Reserve); units > 0 {
				filled := *s
				filled.Moved += units
				filled.Want -= units
				l.putShare(a, region, filled)
			}
		}
	}
}

// heldByNoGate reports whether no gate can have units of a region's share, so that the log knows exactly what is left of it.
// That is so if the region has been silent since before the window began, or if all of its gates have stopped.
func (l *Long) heldByNoGate(a *LongAccount, w Window, region int) bool {
	r := l.Region(region)
	return Time(r.GetHorizon()) < a.DealtAt(w) || len(r.GetSpenders()) == 0
}

// moveToReserve moves what some regions have not spent to the reserve, until that holds so many units.
func (l *Ledger) moveToReserve(a *LongAccount, w Window, units int64, from func(region int) bool) {
	d := l.long.Divide(a, w)
	for region := range MaxRegions {
		s := a.Share(w, region)
		if taken := min(units-d.Reserve, d.Shares[region]-s.Spent); taken > 0 && from(region) {
			s.Moved -= taken
			d.Reserve += taken
			l.putShare(a, region, s)
		}
	}
}

// setUsual makes a region the usual one for the windows that no broker can have opened yet. The row has room for
// one earlier deal, so nothing changes in the few seconds in which windows of two different deals are in use.
func (l *Ledger) setUsual(a *LongAccount, region int) {
	last := Time(a.terms.GetUsualFrom())
	from, ok := l.nextDeal(a, last)
	if a.UsualRegion() == region || !ok {
		return
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) {
		if last != from {
			t.UsualBefore = t.Usual
		}
		t.Usual, t.UsualFrom = uint32(region+1), int64(from)
	})
}

// followLongCost has later windows dealt in whole calls again, if an account's cost has been edited. It works as setUsual does.
func (l *Ledger) followLongCost(a *LongAccount) {
	last := Time(a.terms.GetGrainFrom())
	if cmp.Or(a.terms.GetGrain(), a.Grain) == a.Cost {
		return
	}
	if from, ok := l.nextDeal(a, last); ok {
		l.editTerms(a, func(t *nodev1.LongTermsRow) {
			if last != from {
				t.GrainBefore = t.Grain
			}
			t.Grain, t.GrainFrom = a.Cost, int64(from)
		})
	}
}

// nextDeal returns the start of the first window that no broker can have opened. It fails if a window from before
// the last change of the deal is still in use, and that change is too near to be replaced.
func (l *Ledger) nextDeal(a *LongAccount, last Time) (from Time, ok bool) {
	from = a.Period.At(l.time.Add(NearEdge)).End
	return from, last == from || last <= a.Period.At(l.time.Add(-NearEdge)).Start
}
