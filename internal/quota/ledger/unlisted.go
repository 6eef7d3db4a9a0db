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
func (l *Long) UnlistedCounted(incarnation uint64, stopped Time) (marks int, ok bool) {
	if region, i := l.findUnlisted(incarnation); i >= 0 {
		return int(l.regions[region].Unlisted[i].Counted), true
	}
	return 0, !slices.ContainsFunc(l.regions[:], func(r *nodev1.RegionRow) bool { return Time(r.GetUnlistedThrough()) >= stopped })
}

// findUnlisted looks in every region, since a disk can be moved. The index is -1 if no region has the gate.
func (l *Long) findUnlisted(incarnation uint64) (region, index int) {
	for region, r := range l.regions {
		if i := slices.IndexFunc(r.GetUnlisted(), func(u *nodev1.UnlistedRow) bool { return u.Incarnation == incarnation }); i >= 0 {
			return region, i
		}
	}
	return 0, -1
}

// countUnlisted counts some of such a gate's marks as used by its region, if they are the next.
func (l *Ledger) countUnlisted(u *nodev1.UnlistedUse) {
	region := slices.Index(l.regionNames, regionName(u.Sender))
	counted, ok := l.long.UnlistedCounted(u.Incarnation, Time(u.Time))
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
	row := &nodev1.UnlistedRow{Incarnation: u.Incarnation, Time: u.Time, Counted: u.After + uint32(len(u.Marks))}
	if region, i := l.long.findUnlisted(u.Incarnation); i >= 0 {
		l.editRegion(region, func(r *nodev1.RegionRow) { r.Unlisted[i].Counted = row.Counted })
		return
	}
	l.editRegion(region, func(r *nodev1.RegionRow) {
		if r.Unlisted = append(r.Unlisted, row); len(r.Unlisted) > keptUnlisted {
			r.UnlistedThrough, r.Unlisted = max(r.UnlistedThrough, r.Unlisted[0].Time), r.Unlisted[1:]
		}
	})
}
