package long

import (
	"cmp"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// This file works out each region's share of a long window. The log stores no share. It stores how each has changed (Share), and
//
//	share = opening under the present limit + units moved to the region - units lost there + an operator's grant
//
// So an idle tenant needs no row, and an edit of the limit changes every share without moving any unit.

const (
	// assumedRegions is how many regions a window is dealt to, if it is dealt before any gate has started.
	assumedRegions = 5
)

// A Division says where the units of a window are. Shares, Reserve and Lost add up to the limit and Granted.
type Division struct {
	// Shares is the most that each region may spend in all, by region. After a lowering it can be less than the region
	// has spent, and Reserve can be negative too.
	Shares  [account.MaxRegions]int64
	Reserve int64
	// Lost is what crashes have taken from the shares.
	Lost int64
	// Granted is by how much operators have raised this one window, by reopening it.
	Granted int64
	// Regions is how many regions have a weight in the window.
	Regions int
	// Reopened is set if the log has opened the window for this one account, with or without a grant.
	Reopened bool
}

// Divide works out where the units of a window are. No region's share is smaller under a higher limit, and nor is
// the reserve. So whatever limits the regions know, they spend no more than the highest of those.
func (l *Record) Divide(a *Account, w account.Window) Division {
	regions := l.regionsDealt(a, w)
	d := Division{Regions: regions.weighed(), Reopened: a.ReopenedSince(w, 0)}
	if l.Closed(a, w) {
		return d
	}
	d.Shares = a.openings(a.Limit, w, regions)
	d.Reserve = a.Limit - a.dealtIn(w, a.Limit)
	for region, s := range a.Shares(w) {
		lost := l.costOfLoss(a, w, region, *s)
		d.Shares[region] += s.Moved - lost
		d.Reserve -= s.Moved
		d.Lost += lost
		if s.Grant != nil {
			granted := l.GrantInForce(a, w, region, l.InDoubt(a, w, region))
			d.Shares[region] += granted
			d.Granted += granted + s.Grant.Taken
			d.Lost += s.Grant.Taken
		}
	}
	again := l.grantedAgain(a, w)
	d.Granted += again
	d.Lost += again
	return d
}

// costOfLoss returns how much smaller a region's share is for what it has lost. Lost units may have been spent, so they count in full
// against a lower limit too. Only those that an operator has replaced shrink, together with the grant.
func (l *Record) costOfLoss(a *Account, w account.Window, region int, s Share) int64 {
	if s.LostUnder <= a.Limit {
		return s.Lost
	}
	granted := grantedUnder(s.Grant, a.Limit)
	cost := s.Lost - (grantedUnder(s.Grant, s.LostUnder) - granted)
	if l.Deal.InFormat8() {
		cost = max(cost-l.shrinkage(a, w, region, s.LostUnder), s.LostLately)
	}
	return max(cost, min(granted, s.Lost)) // or a grant would outlast the loss that it made up for
}

// CostOfLosing returns by how much a region's share would shrink, if it lost so many more units of an Exposure with that ceiling.
func (l *Record) CostOfLosing(a *Account, w account.Window, region int, units, ceiling int64) int64 {
	before := a.Share(w, region)
	after := before
	after.Lost += units
	after.LostUnder = max(after.LostUnder, ceiling)
	return max(l.costOfLoss(a, w, region, after)-l.costOfLoss(a, w, region, before), 0)
}

// Exposure returns the most that a region's open spenders can have been granted of a window, under any limit that
// its brokers may have gone by. It also returns the highest of those limits.
func (l *Record) Exposure(a *Account, w account.Window, region int) (units, ceiling int64) {
	return l.exposureUnder(l.lendingCap(a, w, region), a, w, region)
}

func (l *Record) exposureUnder(ceiling int64, a *Account, w account.Window, region int) (units, under int64) {
	if l.Closed(a, w) {
		return 0, 0
	}
	s, highest := a.Share(w, region), l.ceilingIn(a, w, region)
	ceiling = min(ceiling, highest)
	opening := a.openings(ceiling, w, l.regionsDealt(a, w))[region]
	if l.inFormat8For(a.terms, w, region) || l.inFormat8For(l.slots[a.Slot], w, region) {
		// A lowering may have excused the absentees' loss, and a broker may then have lent as if there were none.
		s.Lost -= l.Returnable(s, region)
	}
	units = max(opening+s.Grant.GetUnits()+s.Moved-s.Lost-s.Used, 0)
	if !l.Deal.InFormat8() { // a shadow counts beyond the share, and a reopening may have taken a silent region's part of a raise
		units = max(units, s.Spent-s.Used)
	}
	return units, ceiling
}

// dealtRegions are the regions that share a window: the first so many, by these weights.
type dealtRegions struct {
	count   int
	weights account.Weights
}

// weighed counts those whose weight is not zero.
func (d dealtRegions) weighed() (regions int) {
	for _, weight := range d.weights[:d.count] {
		regions += int(min(weight, 1))
	}
	return regions
}

// regionsDealt returns the regions that share a window. A region that joins does not change a window that a broker
// may have opened. It asks the others for units until the next one.
func (l *Record) regionsDealt(a *Account, w account.Window) dealtRegions {
	count := 0
	for region, r := range l.regions {
		if r != nil && precedes(r.JoinedIndex, r.JoinedTime, a, w) {
			count = region + 1
		}
	}
	dealt := dealtRegions{cmp.Or(count, assumedRegions), l.weightsIn(a, w)}
	if dealt.weighed() == 0 {
		dealt.weights = account.EvenWeights()
	}
	return dealt
}

// favouring returns the weights that give one region usualPercent, and the others the rest by their own.
func (d dealtRegions) favouring(usual int) (weights account.Weights) {
	// They are in halves of a percent, which is as fine as fits in a byte.
	const whole, usualWeight = 200, 2 * usualPercent
	others := -int(d.weights[usual])
	for _, weight := range d.weights[:d.count] {
		others += int(weight)
	}
	for region, weight := range d.weights[:d.count] {
		weights[region] = uint8((whole - usualWeight) * int(weight) / max(others, 1))
	}
	weights[usual] = usualWeight
	return weights
}

// openings returns the shares with which some regions open a window under some limit.
func (a *Account) openings(limit int64, w account.Window, regions dealtRegions) [account.MaxRegions]int64 {
	h, weights := a.homeIn(w), regions.weights
	var all [account.MaxRegions]int
	for region := range regions.count {
		all[region] = region
	}
	if isUsual := h.region >= 0 && !h.declared; isUsual && h.region < regions.count && weights[h.region] > 0 {
		weights = regions.favouring(h.region)
	}
	outright := a.outright(w, limit)
	shares := a.Apportion(a.dealtIn(w, limit)-outright, a.GrainIn(w), all[:regions.count], weights)
	if h.declared {
		shares[h.region] += outright
	}
	return shares
}

// dealtIn returns how much of a limit is dealt to regions when a window opens. The rest is its reserve.
func (a *Account) dealtIn(w account.Window, limit int64) int64 {
	outright := a.outright(w, limit)
	return outright + a.Period.DealtOf(limit-outright, a.GrainIn(w))
}

// GrainIn returns the size of the pieces in which a window is dealt. It never changes once a broker may have opened the window.
func (a *Account) GrainIn(w account.Window) int64 {
	if w.Start < account.Time(a.terms.GetGrainFrom()) {
		return cmp.Or(a.terms.GetGrainBefore(), a.Grain)
	}
	return cmp.Or(a.terms.GetGrain(), a.Grain)
}
