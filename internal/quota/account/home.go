package account

import "math/bits"

// A burst is over before units can come from another region, so it passes only if they are already there. A tenant that bursts in one
// region is therefore dealt nearly all of each window in that region, its home. Package tuning finds out where a tenant bursts.

const (
	homeWeight = 255
	// awayWeight is each other region's, unless it has calls of its own. Among five regions, that leaves a home 92.7%.
	awayWeight = 5
	// AwayPart is about the part of a window that such a weight gives.
	AwayPart = 0.018
	// mostAway is the most that the other regions' weights add up to, beside a declared home. That leaves it 83%, of which a bucket can spend 80.
	mostAway = 52
)

// Whole reports whether a standing deals all of a window, and leaves no reserve.
func (s Standing) Whole() bool { return s.Bursts != 0 }

// MayBeWhole reports whether a window may be dealt whole, for an account that Dealing has returned.
func (a *Account) MayBeWhole() bool { return a.whole }

// BurstsIn reports whether the tenant is expected to burst in a region.
func (s Standing) BurstsIn(region int) bool { return s.Bursts>>region&1 != 0 }

// AtHome returns the account's latest standing, as it should be if the tenant calls only one of so many regions.
func (a *Account) AtHome(region, regions int) Standing {
	others, away := int64(max(regions-1, 1)), int64(awayWeight)
	if calls := a.Limit/max(a.Cost, 1) - others; a.Bucket.Burst == 0 && calls > 0 {
		away = max(away, homeWeight/(calls+1)+1) // which deals each region one call of a small limit
	}
	s := a.Latest()
	for i := range s.Weights {
		s.Weights[i] = uint8(min(away, mostAway/others))
	}
	s.Weights[region], s.Bursts = homeWeight, 1<<region
	return s
}

// KeepingHome returns a standing in which the declared home, if there is one, has its part whatever s gives it. The other regions keep their proportions.
func (a *Account) KeepingHome(s Standing, regions int) Standing {
	home, declared := a.DeclaredHome()
	if !declared {
		return s
	}
	s.Bursts |= 1 << home
	away := -int(s.Weights[home])
	for _, weight := range s.Weights[:max(regions, home+1)] {
		away += int(weight)
	}
	if away == 0 || away*homeWeight > mostAway*int(s.Weights[home]) {
		for i, weight := range s.Weights { // each keeps one, so that it has a part while the home is dead
			s.Weights[i] = uint8(min(1+int(weight)*(mostAway-regions+1)/max(away, 1), mostAway))
		}
		s.Weights[home] = homeWeight
	}
	return s
}

// BeginWith sets the first standing of an account that no gate has heard of.
func (a *Account) BeginWith(s Standing) { a.standings[0] = s }

// Home returns the region that is dealt most of the account's windows: the only one in which its tenant bursts,
// or else one that has over three times the weight of any other.
func (a *Account) Home() (region int, ok bool) {
	s := a.Latest()
	if bits.OnesCount16(s.Bursts) == 1 {
		return bits.TrailingZeros16(s.Bursts), true
	}
	var first, second int
	for i, weight := range s.Weights {
		if second = max(second, min(first, int(weight))); int(weight) > first {
			region, first = i, int(weight)
		}
	}
	return region, first > 3*second
}
