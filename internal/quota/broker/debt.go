package broker

import (
	"math"
	"math/bits"

	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// After a lowering, some regions have spent more than their shares, or have given away more. To make up for those debts,
// every other region uses only a part of its share. That part is the same everywhere, and it does not change as regions spend
// within it. So regions that all spend at once end at the new limit, though none has heard of the others' calls.
//
// For example, a limit is lowered to 90, so that each of three regions has a share of 30. One has already spent 50,
// which leaves 40 for the other two. Each of them then uses two thirds of its share.

// A fraction is between zero and one.
type fraction struct{ numerator, denominator int64 }

// times rounds down.
func (f fraction) times(units int64) int64 {
	hi, lo := bits.Mul64(uint64(max(units, 0)), uint64(f.numerator))
	product, _ := bits.Div64(hi, lo, uint64(f.denominator))
	return int64(product)
}

// usablePart returns the part of every share, and of the reserve, that can be spent without the total going over the limit.
// A region that has already spent more than that part counts for what it has spent.
func usablePart(d ledger.Division, spent [ledger.MaxRegions]int64) fraction {
	part := fraction{d.Reserve, max(d.Reserve, 0)}
	for _, share := range d.Shares {
		part.numerator += share
		part.denominator += max(share, 0)
	}
	var over [ledger.MaxRegions]bool
	for settled := false; !settled; { // each round but the last finds another region that is over
		if part.numerator <= 0 || part.denominator <= 0 {
			return fraction{0, 1}
		}
		usable := part
		settled = true
		for region, share := range d.Shares {
			if !over[region] && spent[region] > usable.times(share) {
				over[region] = true
				settled = false
				part.numerator -= spent[region]
				part.denominator -= max(share, 0)
			}
		}
	}
	return part
}

// withhold cuts a view down to the usable part of the region's share. idle says that no units are in gates' hands or on their way.
func (v *view) withhold(usable fraction, share int64, idle bool) {
	mayUse := max(usable.times(share), v.spent)
	v.free -= max(share-mayUse, 0)
	if usable.numerator == 0 {
		return
	}
	v.dilution = float64(usable.denominator) / float64(usable.numerator)
	// The share must grow until its usable part covers what the region has spent.
	lacking := float64(v.spent)*v.dilution - float64(max(share, v.spent))
	v.arrears = int64(min(math.Ceil(max(lacking, 0)), ledger.MaxUnits))
	v.arrears += max(-v.Reserve, 0) // gifts come by way of the reserve, and pay its debt first
	// A gift shrinks the usable part of what stays, which must still cover what gates have in hand.
	if !idle {
		v.spare = min(v.spare, int64(min(float64(v.free)*v.dilution, ledger.MaxUnits)))
	}
}
