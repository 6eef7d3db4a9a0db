package ledger

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gate needs no units for a shadow limit, so it counts calls even before the log lists it as a spender. If it stops then,
// it has no number under which to hand them over, and it tells the log itself. That may be repeated, from a disk of any age,
// so the log remembers the last few such gates, and takes no report that is as old as one that it has forgotten.

// keptUnlisted is how many of those a region's row holds.
const keptUnlisted = 32

// UnlistedCounted returns how many of a stopped gate's marks the log has counted. stopped is the log's time as that gate knew it.
// It fails if the log will count no more, because it could not tell a repeat.
func (l *Long) UnlistedCounted(gate string, incarnation uint64, stopped Time) (marks int, ok bool) {
	region := slices.IndexFunc(l.regions[:], func(r *nodev1.RegionRow) bool { return r.GetName() == regionName(gate) })
	if region < 0 {
		return 0, true
	}
	r := l.regions[region]
	if u := findUnlisted(r, gate, incarnation); u != nil {
		return int(u.Counted), true
	}
	return 0, Time(r.GetUnlistedThrough()) < stopped
}

// findUnlisted goes by a gate's name too, which its link has proven, so that no gate can report for another. It may return nil.
func findUnlisted(r *nodev1.RegionRow, gate string, incarnation uint64) *nodev1.UnlistedRow {
	for _, u := range r.GetUnlisted() {
		if u.Gate == gate && u.Incarnation == incarnation {
			return u
		}
	}
	return nil
}

// countUnlisted counts some of such a gate's marks as used by its region, if they are the next.
func (l *Ledger) countUnlisted(u *nodev1.UnlistedUse) {
	region := slices.Index(l.regionNames, regionName(u.Sender))
	counted, ok := l.long.UnlistedCounted(u.Sender, u.Incarnation, Time(u.Time))
	if region < 0 || !ok || counted != int(u.After) || u.Epoch != l.deal.Epoch || Time(u.Time) > l.time {
		return
	}
	for _, m := range u.Marks {
		a := l.long.Account(m.Account)
		if a == nil || a.RestartedSince(Time(u.Time)) {
			continue
		}
		if w, ok := l.long.Window(a, Time(m.End)); ok {
			s := a.Share(w, region)
			s.Used, s.Spent = Bounded(s.Used+Bounded(m.Spent)), Bounded(s.Spent+Bounded(m.Spent))
			l.putShare(a, region, s)
		}
	}
	l.editRegion(region, func(r *nodev1.RegionRow) {
		row := findUnlisted(r, u.Sender, u.Incarnation)
		if row == nil {
			row = &nodev1.UnlistedRow{Gate: u.Sender, Incarnation: u.Incarnation, Time: u.Time}
			r.Unlisted = append(r.Unlisted, row)
		}
		row.Counted += uint32(len(u.Marks))
		if len(r.Unlisted) > keptUnlisted {
			r.UnlistedThrough, r.Unlisted = max(r.UnlistedThrough, r.Unlisted[0].Time), r.Unlisted[1:]
		}
	})
}
