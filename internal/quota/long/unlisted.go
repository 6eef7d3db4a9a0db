package long

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A gate needs no units for a shadow limit, so it counts calls even before the log lists it as a spender. If it stops then,
// it has no number under which to hand them over, and it tells the log itself. That may be repeated, from a disk of any age,
// so the log remembers each report until all of its windows are over. A repeat then counts for nothing.

// These bound what a stolen key can make the ledger hold. The log forgets no report to make room, so a further one waits on its gate's disk.
const unlistedOfGate, unlistedInRegion = 1024, 16384

// UnlistedCounted returns how many of a stopped gate's marks the log has counted. It fails if the log has no room for that gate's report.
func (l *Record) UnlistedCounted(gate string, incarnation uint64) (marks int, ok bool) {
	region := slices.IndexFunc(l.regions[:], func(r *nodev1.RegionRow) bool { return r.GetName() == RegionName(gate) })
	if region < 0 {
		return 0, true
	}
	row := l.unlistedRow(region, gate, incarnation)
	return int(row.GetCounted()), row != nil
}

// HasUnlisted reports whether any such gate of a region has ever reported.
func (l *Record) HasUnlisted(region int) bool { return len(l.unlisted[region]) > 0 }

// unlistedRow returns the row of a report, or a new one, or nil if there is no room for that.
// It goes by a gate's name too, which its link has proven, so that no gate can report for another.
func (l *Record) unlistedRow(region int, gate string, incarnation uint64) *nodev1.UnlistedRow {
	free, ofGate := len(l.unlisted[region]), 0
	for place, row := range l.unlisted[region] {
		switch {
		case row.GetEpoch() != l.Deal.Epoch() || OverBy(account.Time(row.GetEnd()), l.Time):
			free = min(free, place)
		case row.GetGate() != gate:
		case row.GetIncarnation() == incarnation:
			return row
		default:
			ofGate++
		}
	}
	if ofGate >= unlistedOfGate || free >= unlistedInRegion {
		return nil
	}
	return &nodev1.UnlistedRow{Region: uint32(region), Place: uint32(free), Epoch: l.Deal.Epoch(), Gate: gate, Incarnation: incarnation}
}

func (l *Record) putUnlisted(row *nodev1.UnlistedRow) {
	rows, place := &l.unlisted[row.Region%account.MaxRegions], int(row.Place%unlistedInRegion)
	*rows = append(*rows, make([]*nodev1.UnlistedRow, max(place+1-len(*rows), 0))...)
	(*rows)[place] = row
}

// countUnlisted counts some of such a gate's marks as used by its region, if they are the next.
func (l *Writer) countUnlisted(u *nodev1.UnlistedUse) {
	region := slices.Index(l.regionNames(), RegionName(u.Sender))
	if region < 0 || u.Epoch != l.Deal.Epoch() || account.Time(u.Time) > l.Time {
		return
	}
	row := l.unlistedRow(region, u.Sender, u.Incarnation)
	if row == nil || row.Counted != u.After {
		return
	}
	row = proto.CloneOf(row)
	row.Counted += uint32(len(u.Marks))
	row.End = max(row.End, int64(l.Time.Add(time.Hour))) // so that the gate hears of it, even if no mark counts
	for _, m := range u.Marks {
		a := l.Account(m.Account)
		if a == nil || a.RestartedSince(account.Time(u.Time)) {
			continue
		}
		if w, ok := l.Window(a, account.Time(m.End)); ok {
			s := a.Share(w, region)
			s.Used, s.Spent = account.Bounded(s.Used+account.Bounded(m.Spent)), account.Bounded(s.Spent+account.Bounded(m.Spent))
			l.putShare(a, region, s)
			row.End = max(row.End, m.End)
		}
	}
	l.putUnlisted(row)
	l.Update().Unlisted = append(l.Update().Unlisted, row)
	l.dirty[Key{UnlistedRow, uint64(region)*unlistedInRegion + uint64(row.Place)}] = true
}
