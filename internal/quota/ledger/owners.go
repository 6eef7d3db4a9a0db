package ledger

import (
	"cmp"
	"iter"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A small limit cannot usefully be dealt round many gates. So a large region is owned: the roster numbers some of its
// gates as owners, and each shard is held by the owner whose number ranks highest for it. That gate is dealt most or all
// of the shard's small limits, and other gates send it their charges for those. Large limits still go round.
//
// Owners are part of a roster, so all gates agree on them for each window, and they add no rule to Deal's three.
// journal/decisions/owners.md has the figures behind these constants.
const (
	// ownedFrom is the number of gates at which a region becomes owned. It stays so down to two
	// thirds of that, so that a deploy which adds and removes gates does not switch it back and forth.
	ownedFrom = 9
	// mostOwners bounds the gates that each gate of a region sends charges to. Any others wait to take an owner's place.
	mostOwners = 64
	// keptForEachGate is how many calls a second an owner is dealt, for each gate of its region, before the rest goes round.
	keptForEachGate = 4
	// smallForEachGate is the same for the largest limit whose calls are sent to the owner.
	smallForEachGate = 12
)

// Owned reports whether a region's charges to small limits should be sent to the holders of their shards.
func (r *Roster) Owned(region int) bool { return r.owned[region] }

// IsSmall reports whether a limit of so many units in so many seconds is so small that its calls should be charged at
// their owner. That is dealt most or all of the region's share, and recalls the rest if it needs to.
func (r *Roster) IsSmall(region int, units, cost uint64, seconds uint32) bool {
	return r.owned[region] && units/max(cost, 1) <= smallForEachGate*uint64(len(r.Regions[region]))*uint64(seconds)
}

// keptCalls returns how many calls of a window an owner is dealt before the rest goes round.
func (r *Roster) keptCalls(region int, period account.Period) int64 {
	return keptForEachGate * int64(len(r.Regions[region])) * int64(period)
}

// keptByHolder returns how many cards of a pack the holder takes before the rest go round. Neither that nor the rest
// falls when the pack grows. It reads nothing that an edit can change, since gates may know different edits.
func (r *Roster) keptByHolder(a *account.Account, s account.Standing, holder *Gate, pack int64) int64 {
	few := min(pack, int64(len(r.Regions[holder.Region])-1)/4)
	kept := pack
	switch {
	case a.Pooled:
		return pack
	case holder.Owns.Has(a.Shard) && !s.ScatteredIn(holder.Region):
	case !r.owned[holder.Region]:
		return few
	case a.Bucket.Burst != 0: // its cards are parts of a call
		kept = min(pack, max(few, r.keptCalls(holder.Region, a.Period)*a.Bucket.Unit()/a.GrainBy(s)))
	default:
		kept = min(pack, r.keptCalls(holder.Region, a.Period))
	}
	if a.Period <= account.ShortPeriod {
		return kept
	}
	// The owner's crash must not take all of a long window, and calls that fail over should find units.
	return few + (kept-few+1)/2
}

// RegionNamed returns the index of a region that has gates in the roster.
func (r *Roster) RegionNamed(name string) (region int, ok bool) {
	region = slices.IndexFunc(r.Regions[:], func(gates []*Gate) bool { return len(gates) > 0 && long.RegionName(gates[0].Name) == name })
	return region, region >= 0
}

// OwnerNumbers returns the number of the owner that ranks highest for each shard of an owned region. It is for clients, and so
// leaves out where calls have been seen to go. Otherwise clients and the roster would follow each other, and no shard would ever move.
func (r *Roster) OwnerNumbers(region int) (numbers []uint32) {
	for shard := range uint16(account.Shards) {
		first := slices.MaxFunc(r.Regions[region], func(a, b *Gate) int { return cmp.Compare(a.hashedRank(shard), b.hashedRank(shard)) })
		numbers = append(numbers, first.Owner)
	}
	return numbers
}

// InForce returns the roster that deals the present second, and so says where its units are. It is never nil.
func (d *Deal) InForce(now account.Time) *Roster {
	if rosters := d.RostersAt(account.Period(1).At(now).Start); len(rosters) > 0 {
		return rosters[0]
	}
	return d.Latest()
}

// Owners yields the gates that a shard's charges can be sent to, best first: the one that is dealt its units now,
// and then those of the latest roster by rank. So if the first has died, the second is the one that takes over.
func (d *Deal) Owners(region int, shard uint16, now account.Time) iter.Seq[*Gate] {
	return func(yield func(*Gate) bool) {
		first := d.InForce(now).Holder(region, shard)
		if first != nil && !yield(first) {
			return
		}
		byRank := func(a, b *Gate) int { return cmp.Compare(b.Rank(shard), a.Rank(shard)) }
		for _, g := range slices.SortedStableFunc(slices.Values(d.Latest().Regions[region]), byRank) {
			if isFirst := first != nil && g.Incarnation == first.Incarnation; !isFirst && !yield(g) {
				return
			}
		}
	}
}

// numberOwners sets the owners' numbers in the gates of the next roster, and reports whether any differs from the latest.
// An owner keeps its number, and others take those that are free. So only the shards of a number that comes or goes move.
func (l *Ledger) numberOwners(gates []*nodev1.GateRow) (changed bool) {
	if l.deal.InFormat8() {
		return false
	}
	latest := l.deal.Latest()
	var regions [account.MaxRegions][]*nodev1.GateRow
	for _, g := range gates {
		regions[g.Region] = append(regions[g.Region], g)
	}
	for region, gates := range regions {
		staysOwned := latest.owned[region] && 3*len(gates) >= 2*l.ownedFrom
		if len(gates) < l.ownedFrom && !staysOwned {
			changed = changed || latest.owned[region]
			continue
		}
		taken := [1 + mostOwners]bool{0: true}
		for _, g := range gates {
			if staying := latest.Find(g.Incarnation); staying != nil && staying.Owner <= mostOwners {
				g.Owner, taken[staying.Owner] = staying.Owner, true
			}
		}
		for _, g := range gates {
			if free := slices.Index(taken[:], false); g.Owner == 0 && free > 0 {
				g.Owner, taken[free], changed = uint32(free), true, true
			}
		}
	}
	return changed
}
