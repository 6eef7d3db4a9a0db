package long

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// This file is for the raises that are made in format 8. Later ones need only lendingcap.go.
//
// A region that is down cannot have spent its part of a raise. But the log only knows that it is silent, and its broker may still
// hear the feed. So the log records a raise that comes after some region's horizon, and no broker lends units of that account until
// its own horizon has passed the raise. The region's next broker can then go by the ceiling from before it.

// lastRaise returns the time of the last of some raises, or zero.
func lastRaise(raises []*nodev1.Raise) account.Time {
	if len(raises) == 0 {
		return 0
	}
	return account.Time(raises[len(raises)-1].Time)
}

// firstAfter returns the first of some raises that came after a horizon, or nil.
func firstAfter(raises []*nodev1.Raise, horizon int64) *nodev1.Raise {
	if i := slices.IndexFunc(raises, func(r *nodev1.Raise) bool { return r.Time > horizon }); i >= 0 {
		return raises[i]
	}
	return nil
}

// recordsRaiseAfter reports whether a raise should be added to some others: if a region is past its horizon, and has missed none of those.
func (l *Writer) recordsRaiseAfter(raises []*nodev1.Raise) bool {
	return l.Deal.InFormat8() && slices.ContainsFunc(l.regions[:], func(r *nodev1.RegionRow) bool {
		lends, horizon := r.GetTenure() != 0 && len(r.Spenders) > 0, account.Time(r.GetHorizon())
		return lends && horizon < l.Time && horizon >= lastRaise(raises)
	})
}

func (l *Writer) withRaise(raises []*nodev1.Raise, ceiling int64) []*nodev1.Raise {
	return append(slices.Clip(raises), &nodev1.Raise{Time: int64(l.Time), Ceiling: ceiling})
}

// neededOf returns those of some raises that a region's broker, or its next, would go by. It always keeps the last, which stops brokers from lending.
func (l *Record) neededOf(raises []*nodev1.Raise) (needed []*nodev1.Raise) {
	for i, raise := range raises {
		needs := func(r *nodev1.RegionRow) bool {
			return r != nil && (firstAfter(raises, r.Horizon) == raise || firstAfter(raises, r.EarlierHorizon) == raise)
		}
		if i == len(raises)-1 || slices.ContainsFunc(l.regions[:], needs) {
			needed = append(needed, raise)
		}
	}
	return needed
}

// raisesOf returns an account's own raises, and then its slot's later ones. It has followed the slot since before those,
// or it would have been given one of its own when it joined. The rest came before a window, and so before any of it could be lent.
func (l *Record) raisesOf(a *Account, w account.Window) []*nodev1.Raise {
	raises := slices.Clip(a.terms.GetRaises())
	since := max(w.Start, lastRaise(raises))
	for _, r := range l.slots[a.Slot].GetRaises() {
		if account.Time(r.Time) > since {
			raises = append(raises, &nodev1.Raise{Time: r.Time, Ceiling: max(r.Ceiling, ceilingOf(a.terms, w))})
		}
	}
	return raises
}

// rememberRaise is called before an account changes. One that leaves a slot takes that one's raises with it.
// A slot's raises say nothing of an account that joins later, so that gets one of its own.
func (l *Writer) rememberRaise(a *Account, next *account.Account, ceiling int64) {
	w, raises, moves := l.oldestWindow(a), a.terms.GetRaises(), next.Slot != a.Slot
	if moves {
		raises = l.raisesOf(a, w)
	}
	joinsLate := moves && lastRaise(l.slots[next.Slot].GetRaises()) > max(w.Start, lastRaise(raises))
	if joinsLate || next.Limit > a.Limit && l.recordsRaiseAfter(raises) {
		raises = l.withRaise(raises, ceiling)
	}
	if len(raises) > len(a.terms.GetRaises()) {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.Raises = l.neededOf(raises) })
	}
}

// RaisedAfter reports whether the log has recorded a raise of an account after some horizon.
func (l *Record) RaisedAfter(a *Account, horizon account.Time) bool {
	return max(lastRaise(a.terms.GetRaises()), lastRaise(l.slots[a.Slot].GetRaises())) > horizon
}

// EarlierExposure is Exposure, for a broker that has yet to lend or give any of the window. It leaves out a raise that no earlier broker can have lent.
func (l *Record) EarlierExposure(a *Account, w account.Window, region int) (units, ceiling int64) {
	ceiling = l.lendingCap(a, w, region)
	if r := firstAfter(l.raisesOf(a, w), l.regions[region].GetEarlierHorizon()); r != nil {
		ceiling = min(ceiling, r.Ceiling)
	}
	return l.exposureUnder(ceiling, a, w, region)
}
