package long

import (
	"cmp"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A region may have spent its share of the old limit just before a lowering, and only its broker knows. So that broker settles the
// lowering: it takes back what its gates have beyond the new share, reports all that they have spent, and then tells the log
// that it has. One number in the region's row says so for all accounts (RegionRow.Settled).
//
// Until then the region counts as having spent all of its old share. The other regions hold that much back, and a crash forfeits it.

// LastLowering returns the index that settles every lowering which a gate's or a broker's record has heard of.
func (l *Record) LastLowering() uint64 { return l.lastLowering }

// loweredIn returns the index that settles a row's lowering, or zero if it has none. Any index settles one that was made in format 8.
func loweredIn(row *nodev1.LongTermsRow) uint64 {
	if row.GetLowered() == 0 {
		return 0
	}
	return max(row.LoweredIn, 1)
}

// unsettledLimit returns the highest limit that a region may still go by, because it has not settled the lowering in a row, or zero.
func (l *Record) unsettledLimit(row *nodev1.LongTermsRow, w account.Window, region int) int64 {
	if ceilingOf(row, w) == 0 || loweredIn(row) <= l.regions[region].GetSettled() {
		return 0
	}
	return cmp.Or(laterCeilingOf(row, w).GetLoweredFrom(), row.LoweredFrom, row.Ceiling)
}

// ceilingIn is ceiling, for one region.
func (l *Record) ceilingIn(a *Account, w account.Window, region int) int64 {
	return max(a.Limit, l.unsettledLimit(a.terms, w, region), l.unsettledLimit(l.slotLowering(a), w, region))
}

// highestInUse returns an account's limit, or the highest that any region's gates may still go by in a window because of some rows.
func (l *Record) highestInUse(a *Account, w account.Window, rows []*nodev1.LongTermsRow) int64 {
	limit := a.Limit
	for region, r := range l.regions {
		for _, row := range rows {
			if len(r.GetSpenders()) > 0 {
				limit = max(limit, l.unsettledLimit(row, w, region))
			}
		}
	}
	return limit
}

// Lowered reports whether a window's limit is below one that it may have had.
func (l *Record) Lowered(a *Account, w account.Window) bool { return a.Limit < l.ceiling(a, w) }

// HasYetToSettle reports whether a region's gates may have more of a window than its share, unknown to the log.
func (l *Record) HasYetToSettle(a *Account, w account.Window, region int) bool {
	if l.awaitsCounts(a, w, region) {
		return true
	}
	return a.Limit < l.ceilingIn(a, w, region) && !l.heldByNoGate(a, w, region) && !l.Deal.InFormat8()
}

// Settled reports whether every region has settled a window's lowerings. No debt is paid until then,
// since units that are sent to a region would count as spent there too.
func (l *Record) Settled(a *Account, w account.Window) bool {
	if !l.Lowered(a, w) && !l.EnforcedSince(a, w, 0) {
		return true
	}
	for region := range l.regions {
		if l.HasYetToSettle(a, w, region) {
			return false
		}
	}
	return true
}

// MostSpent returns what the other regions must take a region to have spent of a lowered window, of which it has the given share.
func (l *Record) MostSpent(a *Account, w account.Window, region int, share int64) int64 {
	spent := a.Share(w, region).Spent
	if l.Deal.InFormat8() {
		return spent
	}
	// All of an abandoned region's spenders are doubted, so its doubt is the bound.
	if mayLend := !l.isAbandoned(region); mayLend && (l.HasYetToSettle(a, w, region) || l.OutOfReach(a, w, region)) {
		return max(spent, share+l.beyondShare(a, w, region))
	}
	return spent + l.InDoubt(a, w, region)
}

// beyondShare returns by how much the lowerings that a region has yet to settle have shrunk its share.
func (l *Record) beyondShare(a *Account, w account.Window, region int) int64 {
	if !l.HasYetToSettle(a, w, region) {
		return 0
	}
	return max(l.shrinkage(a, w, region, min(l.lendingCap(a, w, region), l.ceilingIn(a, w, region))), 0)
}

// shrinkage returns how much smaller a region's opening is than it was under another limit.
func (l *Record) shrinkage(a *Account, w account.Window, region int, from int64) int64 {
	regions := l.regionsDealt(a, w)
	return a.openings(from, w, regions)[region] - a.openings(a.Limit, w, regions)[region]
}
