package tuning

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// UsualAfter is how many calls in a row make a region a tenant's usual one. The promise is ten, and a
// holder may not have heard of UnreportedCalls of them.
const (
	UnreportedCalls = 2
	UsualAfter      = 10 - UnreportedCalls
)

// Usual reports whether this region has taken nearly all of a tenant's calls over the given time,
// in which it took UsualAfter of them.
func Usual(m *Market, seconds float64) bool {
	here, elsewhere := m.Regions[m.Here].Demand, 0.0
	for i, r := range m.Regions {
		if r.Demand.Idle < here.Idle && !here.Established {
			return false // its calls came before another region's
		}
		if overlap := seconds - float64(r.Demand.Idle); i != m.Here && overlap > 0 {
			elsewhere += max(1, float64(r.Demand.Steady)*overlap)
		}
	}
	return elsewhere <= max(UsualAfter, float64(here.Steady)*(seconds-float64(here.Idle)))/3
}

// Standing returns the parts of a window that the regions should open with, in calls, and whether
// that is worth a record in the log. Each region's Has is what it opens with now,
// and age is for how many seconds it has.
//
// It is worth one only to a region that would gain, so that one region proposes and not all five.
func (p *Params) Standing(m *Market, usual bool, age float64) (parts [account.MaxRegions]float64, worthwhile bool) {
	var means [account.MaxRegions]float64
	var calls, excess, dealt float64
	for i, r := range m.Regions {
		means[i] = float64(r.Demand.Steady) * float64(m.Period)
		calls += means[i]
		excess += means[i] * float64(r.Demand.Excess)
		dealt += r.Has
	}
	here, regions := m.Regions[m.Here], float64(len(m.Regions))
	promote := usual && here.Resting <= 0.5 && regions > 1
	if Extended(m.Period) {
		// Transfers have time to follow demand, so the weights say only whether there is a usual region.
		for i := range m.Regions {
			parts[i] = 100
			if usual && i == m.Here {
				parts[i] = 100 * UsualPart / (1 - UsualPart) * (regions - 1)
			}
		}
		displaced := slices.ContainsFunc(m.Regions, func(r RegionView) bool {
			return r.Resting > 0.5 && r.Demand.Steady < 2*here.Demand.Steady
		})
		return parts, promote || !usual && displaced && here.Resting <= 0.5 && here.Demand.Established
	}

	clump := float64(max(clumpOf(float32(excess/(calls+1e-9))), m.size()))
	// New weights must save this many calls a window. It is higher while the present ones are young, so that weights do not flap.
	threshold := p.StandingGain*calls + p.StandingNoise*math.Sqrt((calls+1)*clump)*(1+30/(age+5))
	// Just after one clump of calls, a rate that is not established may be ten times too high.
	doubtful := !here.Demand.Established && here.Has >= 1
	if !promote && (doubtful || shortfall(here.Has, means[m.Here], clump) < threshold) {
		return parts, false
	}
	for i := range m.Regions {
		means[i] = max(means[i], p.StandingFloor*calls, 1e-3)
		parts[i] = leastPart(dealt, len(m.Regions))
	}
	if usual || here.Resting > 0.5 && means[m.Here] > 0.6*calls {
		parts[m.Here] = min(math.Ceil(0.52*(dealt+regions/2)-0.5), dealt) // so that its weight, too, is over half
	}
	divide(parts[:len(m.Regions)], dealt, func(i int, n float64) float64 { return score(n, means[i], clump) })
	gain := 0.0
	for i, r := range m.Regions {
		gain += shortfall(r.Has, means[i], clump) - shortfall(parts[i], means[i], clump)
	}
	return parts, (promote || gain > threshold) && parts[m.Here] > here.Has
}

// leastPart returns the one call of a window that every region keeps, unless there are too few.
func leastPart(calls float64, regions int) float64 {
	return min(math.Floor(calls/4/float64(regions)), 1)
}

// divide adds to parts until they come to total, giving each piece to the region most likely to use it.
func divide(parts []float64, total float64, scoreOf func(region int, nth float64) float64) {
	const pieces = 100
	var scores [account.MaxRegions]float64
	step, left := math.Ceil(total/pieces), total
	for i := range parts {
		left -= parts[i]
		scores[i] = scoreOf(i, parts[i]+(step+1)/2)
	}
	for piece := 0; piece < pieces && left > 0; piece++ {
		i := max(slices.Index(scores[:], slices.Max(scores[:len(parts)])), 0) // Index finds no NaN
		parts[i] += min(step, left)
		left -= step
		scores[i] = scoreOf(i, parts[i]+(step+1)/2)
	}
}

// shortfall returns the expected number of calls beyond what a region has.
func shortfall(has, mean, clump float64) float64 {
	if mean <= 0 {
		return 0
	}
	deviation := math.Sqrt(mean * clump)
	if has < mean-4*deviation {
		return mean - has
	}
	sum, step := 0.0, math.Ceil(max(deviation, clump)/3)
	const mostSteps = 64 // a step is a third of a deviation or more, so these reach far beyond the mean
	for i := range mostSteps {
		p := chanceOfAtLeast(has+(step+1)/2+float64(i)*step, mean, clump)
		sum += p * step
		if p < 0.002 {
			break
		}
	}
	return sum
}

// Weigh turns parts into weights that deal exactly those parts, where the limit is small enough for
// that to matter. No weight is zero, so a region that gets nothing now gets something if the limit rises.
func Weigh(part, largest float64) uint8 {
	return uint8(max(math.Round(255*(part+0.5)/(largest+0.5)), 1))
}

// WorthTelling reports whether a region's demand could change the weights that a region which polls would propose.
func WorthTelling(mine, theirs Demand) bool { return mine.Steady > theirs.Steady/16 }
