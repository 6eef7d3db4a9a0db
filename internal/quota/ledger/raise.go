package ledger

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A region that is down cannot have spent its part of a raise. But the log only knows that it is silent, and its broker may still
// hear the feed. So the log records a raise that comes after some region's horizon, and no broker lends units of that account until
// its own horizon has passed the raise. The region's next broker can then go by the ceiling from before it.

// recordsRaiseAfter reports whether a raise should replace the one in a row, which may be nil. It does so only while some region
// is past its horizon, and not if the one in the row came after that horizon too.
func (l *Ledger) recordsRaiseAfter(row *nodev1.LongTermsRow) bool {
	silentSince := func(t Time) bool {
		return slices.ContainsFunc(l.long.regions[:], func(r *nodev1.RegionRow) bool {
			return r.GetTenure() != 0 && len(r.Spenders) > 0 && Time(r.Horizon) < t
		})
	}
	return !l.long.InFormat7() && silentSince(l.time) && !silentSince(Time(row.GetRaised()))
}

// rememberRaise is called before an account changes. A slot's record says nothing of an account that joins later, so that gets its own.
func (l *Ledger) rememberRaise(a *LongAccount, next *Account, ceiling int64) {
	joinsLate := next.Slot != a.Slot && Time(l.long.slots[next.Slot].GetRaised()) > max(l.long.oldestWindow(a).Start, Time(a.terms.GetRaised()))
	if joinsLate || next.Limit > a.Limit && l.recordsRaiseAfter(a.terms) {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.Raised, t.RaisedFrom = int64(l.time), ceiling })
	}
}

// RaisedAfter reports whether the log has recorded a raise of an account after some horizon.
func (l *Long) RaisedAfter(a *LongAccount, horizon Time) bool {
	return Time(max(a.terms.GetRaised(), l.slots[a.Slot].GetRaised())) > horizon
}

// EarlierExposure is Exposure, for a broker that has yet to lend or give any of the window. It leaves out a raise that no earlier broker can have lent.
func (l *Long) EarlierExposure(a *LongAccount, w Window, region int) (units, ceiling int64) {
	ceiling, horizon := l.ceiling(a, w), l.regions[region].GetEarlierHorizon()
	if slot := l.slots[a.Slot]; a.terms.GetRaised() > horizon {
		ceiling = min(ceiling, a.terms.RaisedFrom)
	} else if slot.GetRaised() > horizon {
		ceiling = min(ceiling, max(slot.RaisedFrom, ceilingOf(a.terms, w)))
	}
	return l.exposureUnder(ceiling, a, w, region)
}
