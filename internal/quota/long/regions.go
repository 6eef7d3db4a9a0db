package long

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// This file is about regions that an operator has weighed or retired.
//
// A window's openings must never change once a broker may have opened it. So new weights, like a new region, count only for
// the accounts that are made later and for the windows that begin later, and the log remembers the weights that came before.

const (
	// weighingLasts is how long weights are remembered once they have been replaced. It outlasts the longest window.
	weighingLasts = 32 * 24 * time.Hour
	// MaxWeighings is how often operators may change weights in that time.
	MaxWeighings = 1000
)

// precedes reports whether every broker that opens a window has heard of the entry with some index and time.
func precedes(index uint64, at int64, a *Account, w account.Window) bool {
	return index < a.Created || account.Time(at).Add(NearEdge) < w.Start
}

// weightsIn returns the regions' weights in a window.
func (l *Record) weightsIn(a *Account, w account.Window) account.Weights {
	heard, _ := slices.BinarySearchFunc(l.weighings, 0, func(c *nodev1.Weighing, _ int) int {
		if precedes(c.Index, c.Time, a, w) {
			return -1
		}
		return 1
	})
	return lastWeights(l.weighings[:heard])
}

func lastWeights(changes []*nodev1.Weighing) account.Weights {
	weights := account.EvenWeights()
	if len(changes) > 0 {
		copy(weights[:], changes[len(changes)-1].Weights)
	}
	return weights
}

// Weigh sets the weights of the windows that no broker can have opened yet.
func (l *Writer) Weigh(weights account.Weights) {
	if weights != lastWeights(l.weighings) {
		kept := l.weighings[max(len(l.weighings)-l.RecentWeighings()-1, 0):]
		l.putWeighings(append(slices.Clip(kept), &nodev1.Weighing{Index: l.index, Time: int64(l.Time), Weights: slices.Clone(weights[:])}))
	}
}

// RecentWeighings counts the changes of weights that MaxWeighings bounds.
func (l *Record) RecentWeighings() (changes int) {
	for _, c := range l.weighings {
		if l.Time.Sub(account.Time(c.Time)) < weighingLasts {
			changes++
		}
	}
	return changes
}

func (l *Writer) putWeighings(changes []*nodev1.Weighing) {
	l.weighings = changes
	l.Update().Weighings = l.weighingsRow()
	l.dirty[Key{Kind: WeighingsRow}] = true
}

func (l *Record) weighingsRow() *nodev1.Weighings { return &nodev1.Weighings{Changes: l.weighings} }

// nobody is the broker of a region that has been abandoned. No process can have that name.
const nobody = "(nobody)"

// Abandon stops waiting for a region's broker. It does as a new one would that heard from no spender, and then died.
// So all that the region holds is in doubt, and a gate that does return can still say what it spent.
func (l *Writer) Abandon(region int) {
	if !l.IsAwaited(region) {
		return
	}
	l.appoint(Entry{}, region, &nodev1.Broker{Name: nobody})
	l.editRegion(region, func(r *nodev1.RegionRow) {
		r.Horizon = r.EarlierHorizon // nobody grants anything
		var all []uint32
		for _, s := range r.Spenders {
			all = append(all, s.Number)
		}
		l.setDoubted(r, &nodev1.BrokerCommand{Doubted: all, Unheard: all})
	})
}

// IsAwaited reports whether a region has spenders, and the log still expects their word.
func (l *Record) IsAwaited(region int) bool {
	return len(l.regions[region].GetSpenders()) > 0 && !l.isAbandoned(region)
}

// salvage gives the reserve what abandoned regions have of a window and cannot have lent, such as their parts of a later raise.
// It does as their brokers would: it records the doubt, lifts the cap and gives. So what is in doubt stays the same.
func (l *Writer) salvage(a *Account, w account.Window) {
	for region := range l.regions {
		if !l.isAbandoned(region) || l.Deal.BeforeFormat10() {
			continue
		}
		s := a.Share(w, region)
		spare := l.Divide(a, w).Shares[region] - s.Spent - l.InDoubt(a, w, region)
		if spare <= 0 {
			continue
		}
		if d := l.doubt(a, w, region); d != nil && d != s.Doubt {
			s.Doubt, d.Index = d, l.index
		}
		s.RaisedTo, s.Moved = max(s.RaisedTo, a.Limit), s.Moved-spare
		l.putShare(a, region, s)
	}
}

func (l *Record) isAbandoned(region int) bool {
	return l.regions[region].GetBroker().GetName() == nobody
}

// AbandonedRegions has a bit for each region from which no word is expected.
func (l *Record) AbandonedRegions() (regions uint16) {
	for region := range l.regions {
		if l.isAbandoned(region) {
			regions |= 1 << region
		}
	}
	return regions
}

// Abandoned returns how much of a window is in doubt in those regions.
func (l *Record) Abandoned(a *Account, w account.Window) (units int64) {
	for region := range l.regions {
		if l.isAbandoned(region) {
			units += l.InDoubt(a, w, region)
		}
	}
	return units
}

// IsDealtNothing reports whether a region has no part in later windows, as a retired one has none.
func (l *Record) IsDealtNothing(region int) bool { return lastWeights(l.weighings)[region] == 0 }
