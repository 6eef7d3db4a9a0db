package long

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// If a broker dies with its gates, the next must assume that they had the region's whole share. But a region that was down cannot have
// spent its part of a raise. So a raise leaves each region's lending capped at the window's earlier ceiling, and a broker lends more only
// once the log has its word (Share.RaisedTo). A crash then costs the region's share under its cap.
//
// That is safe because a cap never falls while its window is in use. A plan's raise is recorded once, in the row of its slot.

// lendingCap returns the limit under which a region's share of a window bounds all that its brokers have lent. It is at most the ceiling.
func (l *Record) lendingCap(a *Account, w account.Window, region int) int64 {
	return min(max(l.ceilingBeforeRaises(a, w), a.Share(w, region).RaisedTo), l.ceiling(a, w))
}

// ceilingBeforeRaises returns the cap of a region whose broker has said nothing.
func (l *Record) ceilingBeforeRaises(a *Account, w account.Window) int64 {
	slot := l.slots[a.Slot]
	switch {
	case w.End <= l.Time: // only the open window's cap is kept when an account changes its slot
	case account.Time(a.terms.GetRaisedEnd()) == w.End:
		return a.terms.RaisedFrom
	case account.Time(slot.GetRaisedEnd()) == w.End:
		return max(slot.RaisedFrom, ceilingOf(a.terms, w)) // it may have had a higher limit before it joined
	}
	return l.ceiling(a, w)
}

// LendableUnderCap returns the most that a region's open spenders may have in all, spent or in hand, until the log has heard
// that its broker lends up to the given ceiling. capped is false if the log need not hear that.
func (l *Record) LendableUnderCap(a *Account, w account.Window, region int) (units, ceiling int64, capped bool) {
	limit, ceiling := l.lendingCap(a, w, region), l.ceiling(a, w)
	if limit == ceiling {
		return 0, ceiling, false
	}
	s := a.Share(w, region)
	return a.openings(limit, w, l.regionsDealt(a, w))[region] + s.Grant.GetUnits() + s.Moved - s.Lost - s.Used, ceiling, true
}

// keepCap is called when an account has changed. before is what ceilingBeforeRaises gave for its open window until then.
func (l *Writer) keepCap(a *Account, before int64) {
	if w := a.Period.At(l.Time); !l.Deal.InFormat8() && l.ceilingBeforeRaises(a, w) != before {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.RaisedEnd, t.RaisedFrom = int64(w.End), before })
	}
}

// capsSlot reports whether a plan's raise is the first of the open window, and so must be recorded. old is the slot's row, or nil.
func (l *Writer) capsSlot(a *Account, old *nodev1.LongTermsRow) bool {
	return !l.Deal.InFormat8() && account.Time(old.GetRaisedEnd()) != a.Period.At(l.Time).End
}

// mostLifts bounds the shares that liftCaps looks at in one entry. Any others wait for their brokers' word.
const mostLifts = 2048

// liftCaps is called when an account's limit has been raised. A region that runs low would ask for its cap to be lifted as soon as
// it heard of that, and refuse calls until the log had answered. So the raise lifts it.
func (l *Writer) liftCaps(a *Account) {
	if !l.used[a.ID] || l.lifts >= mostLifts || a.Shadow || l.Deal.BeforeFormat10() {
		return
	}
	w := a.Period.At(l.Time)
	for region, s := range a.Shares(w) {
		lendable, _, capped := l.LendableUnderCap(a, w, region)
		runsLow := s.Urgent || lendable+s.Used-s.Spent < max(s.Spent, a.Cost)
		if capped && runsLow && s.RaisedTo < a.Limit && l.isWell(region) {
			lifted := *s
			lifted.RaisedTo = a.Limit
			l.putShare(a, region, lifted)
		}
		l.lifts++
	}
}

// LiftCaps is liftCaps for the accounts that follow some slots, once they have the new terms.
func (l *Writer) LiftCaps(raised account.Slots) {
	for a := range l.Following(raised) {
		l.liftCaps(a)
	}
}

// isWell reports whether the log hears a region's broker and all of its spenders.
func (l *Record) isWell(region int) bool {
	isMissed := func(s *nodev1.SpenderRow) bool { return !IsLive(s) || IsDoubted(s) }
	return !l.Silent(region) && !slices.ContainsFunc(l.regions[region].GetSpenders(), isMissed)
}
