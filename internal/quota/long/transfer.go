package long

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Units of a long window go from one region to another only through the log, which moves each of them exactly once.
// A region gives units to the reserve, and the reserve fills the regions' requests.

// requestLasts is how long the reserve goes on filling a request. A region that is still short asks again.
const requestLasts = 3 * time.Second

// putShare replaces a region's record of a window, and tells gates.
func (l *Writer) putShare(a *Account, region int, s Share) {
	l.keepSpent(a, s.End)
	l.setShare(a, region, s)
	u := l.Update()
	u.Shares = append(u.Shares, s.row(a.ID, region, 0))
	l.dirty[shareKey(a.ID, a.Period.Number(s.End-1)%2, region)] = true
}

func (s Share) row(account uint32, region int, epoch uint64) *nodev1.ShareRow {
	return &nodev1.ShareRow{
		Account: account, Epoch: epoch, End: int64(s.End), Region: uint32(region),
		Moved: s.Moved, Used: s.Used, Lost: s.Lost, LostUnder: s.LostUnder, LostLately: s.LostLately,
		Spent: s.Spent, Want: s.Want, Asked: int64(s.Asked), Urgent: s.Urgent, ForHeld: s.ForHeld, Doubt: s.Doubt, Grant: s.Grant, Testified: s.Testified,
		LentUnder: s.LentUnder, Holdings: s.Holdings, RaisedTo: s.RaisedTo, Uncounted: s.Uncounted, Least: s.Least,
	}
}

// editTerms changes an account's row of terms, and tells gates.
func (l *Writer) editTerms(a *Account, edit func(*nodev1.LongTermsRow)) {
	terms := &nodev1.LongTermsRow{Account: a.ID}
	if a.terms != nil {
		terms = proto.CloneOf(a.terms)
		terms.Epoch = 0
	}
	edit(terms)
	a.terms = terms
	u := l.Update()
	u.Terms = append(u.Terms, terms)
	l.dirty[Key{TermsRow, uint64(a.ID)}] = true
}

// Put is called whenever an account's row changes.
func (l *Writer) Put(next *account.Account) {
	first := l.Empty() // until there is such an account, gates are not told of horizons
	old := l.Account(next.ID)
	if old != nil && old.Created != next.Created {
		l.forget(old)
		old = nil
	}
	joins := old == nil || old.Slot != next.Slot
	raised := old != nil && next.Limit > old.Limit
	var capBefore int64
	if old != nil {
		capBefore = l.ceilingBeforeRaises(old, old.Period.At(l.Time))
		l.rememberCeiling(old, next)
		l.rememberEnforcement(old, next)
	}
	l.putAccount(*next)
	a := l.Account(next.ID)
	if a == nil {
		return
	}
	if joins {
		l.noteJoining(a)
	}
	if old != nil {
		l.keepCap(a, capBefore)
		l.followHome(a)
	} else {
		l.beginAtHome(a)
		if !l.Deal.BeforeFormat10() { // its plan's earlier raises are nothing to it
			l.keepCap(a, a.Limit)
		}
	}
	if raised {
		l.liftCaps(a)
	}
	l.followCost(a)
	l.Update() // so that gates hear the log's time
	if first {
		l.publishRegions()
	}
}

// forget deletes the rows of an account whose ID is about to be used again.
func (l *Writer) forget(a *Account) {
	l.dirty[Key{TermsRow, uint64(a.ID)}] = true
	for parity, shares := range a.shares {
		for region := range shares {
			l.dirty[shareKey(a.ID, uint32(parity), region)] = true
		}
	}
}

// changeShare applies what a broker says of one window.
func (l *Writer) changeShare(region int, c *nodev1.ShareChange) {
	a := l.Account(c.Account)
	if a == nil {
		return
	}
	w, ok := l.Window(a, account.Time(c.End))
	// Units that moved before a window began could have been moved under a limit that does not hold for it.
	if !ok || w.Start > l.Time.Add(account.DrawAhead) {
		return
	}
	s := a.Share(w, region)
	s.Spent = max(s.Spent, account.Bounded(c.Spent))
	if d := c.Doubt; d != nil {
		s.Doubt = &nodev1.Doubt{Mark: account.Bounded(d.Mark), Spent: account.Bounded(min(d.Spent, d.Mark)), Ceiling: account.Bounded(min(d.Ceiling, l.ceiling(a, w))), Index: l.index}
		s.Doubt.LentUnder, s.Doubt.Lost = l.doubtedUnder(a, w, region)
	}
	s.Holdings = l.withHoldings(region, s, nil)
	if c.LendsUnder > 0 {
		s.LentUnder = min(c.LendsUnder, a.Limit)
	}
	s.RaisedTo = max(s.RaisedTo, min(c.RaiseTo, l.ceiling(a, w)))
	if c.Give > 0 {
		s.Moved -= min(c.Give, max(l.Divide(a, w).Shares[region]-s.Used, 0))
	}
	if c.Want > 0 {
		s.Want = account.Bounded(c.Want)
		if c.WantSinceMoved != nil {
			s.Want = max(s.Want-account.Bounded(s.Moved-*c.WantSinceMoved), 0)
		}
		s.Urgent, s.ForHeld = c.Urgent, c.WantSinceMoved != nil
		s.Asked, s.Least = l.Time, account.Bounded(c.Least)
		for _, other := range a.Shares(w) {
			s.Asked = max(s.Asked, other.Asked+1) // so that a broker can tell which requests are new
		}
	}
	l.putShare(a, region, s)
	if _, declared := a.DeclaredHome(); c.Usual && !declared {
		l.setHome(a, home{region: region})
	}
	l.followHome(a) // in case it was declared too near an edge
	l.followCost(a) // an edit of a plan writes no row for each tenant
	l.payDebts(a, w)
	if c.Give > 0 || c.Want > 0 {
		l.fillRequests(a, w)
	}
}

// payDebts moves units from the reserve to the regions that a lowering has left with less than they have spent.
// Until that is done, other regions' shares show units that do not exist, and a crash would forfeit all that do.
func (l *Writer) payDebts(a *Account, w account.Window) {
	if l.Closed(a, w) || !l.Settled(a, w) {
		return
	}
	d := l.Divide(a, w)
	var debts int64
	for region, s := range a.Shares(w) {
		debts += max(s.Spent-d.Shares[region], 0)
	}
	if debts == 0 && d.Reserve >= 0 {
		return
	}
	l.moveToReserve(a, w, debts, func(region int) bool { return l.heldByNoGate(a, w, region) })
	reserve := l.Divide(a, w).Reserve
	for region, s := range a.Shares(w) {
		if units := min(s.Spent-d.Shares[region], reserve); units > 0 {
			paid := *s
			paid.Moved += units
			reserve -= units
			l.putShare(a, region, paid)
		}
	}
}

// Least returns the cost of the cheapest call for which a region last asked for units.
func (a *Account) Least(w account.Window, region int) int64 {
	return max(a.Share(w, region).Least, a.Cost)
}

// fillRequests serves the requests that still stand. Those of regions that are refusing calls go first, and of those the cheapest calls.
func (l *Writer) fillRequests(a *Account, w account.Window) {
	l.salvage(a, w)
	regions := make([]int, 0, account.MaxRegions)
	for region := range a.Shares(w) {
		regions = append(regions, region)
	}
	slices.SortStableFunc(regions, func(x, y int) int { return cmp.Compare(a.Least(w, x), a.Least(w, y)) })
	for _, urgent := range []bool{true, false} {
		for _, region := range regions {
			s := a.Share(w, region)
			if s.Want == 0 || s.Urgent != urgent || l.Time.Sub(s.Asked) > requestLasts {
				continue
			}
			if weights := lastWeights(l.weighings); urgent || slices.Contains(weights[:], 0) { // nothing is kept for a region of weight 0
				l.moveToReserve(a, w, s.Want, func(other int) bool {
					return other != region && (urgent || weights[other] == 0) && l.heldByNoGate(a, w, other)
				})
			}
			if units := min(s.Want, l.Divide(a, w).Reserve); units > 0 {
				s.Moved += units
				s.Want -= units
				l.putShare(a, region, s)
			}
		}
	}
}

// heldByNoGate reports whether no gate can have units of a region's share, so that the log knows exactly what is left of it.
// That is so if the region has been silent since before the window began, or if all of its gates have stopped.
func (l *Record) heldByNoGate(a *Account, w account.Window, region int) bool {
	r := l.Region(region)
	return account.Time(r.GetHorizon()) < a.DealtAt(w) || len(r.GetSpenders()) == 0
}

// moveToReserve moves what some regions have not spent to the reserve, until that holds so many units.
func (l *Writer) moveToReserve(a *Account, w account.Window, units int64, from func(region int) bool) {
	d := l.Divide(a, w)
	for region := range account.MaxRegions {
		s := a.Share(w, region)
		if taken := min(units-d.Reserve, d.Shares[region]-s.Spent); taken > 0 && from(region) {
			s.Moved -= taken
			d.Reserve += taken
			l.putShare(a, region, s)
		}
	}
}

// followCost has later windows dealt in whole calls again, if an account's cost has been edited. It works as setHome does.
func (l *Writer) followCost(a *Account) {
	last := account.Time(a.terms.GetGrainFrom())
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
func (l *Writer) nextDeal(a *Account, last account.Time) (from account.Time, ok bool) {
	from = a.Period.At(l.Time.Add(NearEdge)).End
	return from, last == from || last <= a.Period.At(l.Time.Add(-NearEdge)).Start
}
