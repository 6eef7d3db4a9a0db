package tuning

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// This file divides the limit of a tenant who bursts. Each region gets the highest demand that it has
// lately seen, steady or not, and the regions where the tenant bursts share what is left.

// BurstLasts is for how many seconds a home outlasts its last burst, while the tenant has steady calls. A daily job keeps its home.
const BurstLasts = 25 * 60 * 60

// Bursts that are no larger than so many spans of their region's steady calls are as good as clumps of those.
const clumpSpans = 5

// steadyRates returns each region's calls a second, leaving out its bursts, and their sum and clump.
func steadyRates(m *Market, a *account.Account) (rates [account.MaxRegions]float64, sum, clump float64) {
	span := burstSpan(a)
	for i, r := range m.Regions {
		rate := r.Demand.Steady
		counted := r.Burst.Steady * decay(r.Demand.Idle/steadySpans/span)
		switch {
		case r.Burst.InARow > 0:
			rate = min(rate, counted)
		case !r.Demand.Established:
			rate = counted
		}
		// A region's Excess would show its bursts too, so this goes by peaks that independent calls would not reach.
		const deviations, ofClumps = 4.5, 6
		calls := r.Burst.Calls
		beyondChance := calls > strayCalls+deviations*sqrt(max(rate, counted)*span)
		ordinary := calls < largeClump && (r.Burst.InARow == 0 || calls < clumpSpans*span*rate && r.Burst.Age < freshFor/4)
		if beyondChance && ordinary && r.Demand.Idle < freshFor {
			clump = ofClumps
		}
		rates[i], sum = float64(rate), sum+float64(rate)
	}
	return rates, sum, max(clump, 1)
}

// BurstsMatter reports whether a tenant's bursts should have a say in its weights.
// They do not if its steady calls take most of the limit, or if they are only the larger of the clumps in which all of its calls come.
func BurstsMatter(m *Market, a *account.Account) bool {
	_, steady, clump := steadyRates(m, a)
	var calls float32
	unseen := false // a home was learnt before its holder started, so nobody knows the size of its bursts
	for _, r := range m.Regions {
		if r.Burst.InARow > 0 {
			calls = max(calls, r.Burst.Calls)
		} else if r.Bursts && !r.Declared {
			unseen = true
		}
	}
	mostlySteady := steady*Recovery(a) >= 0.55*float64(a.Most()/a.Cost)
	onlyClumps := clump > 1 && calls < 1.5*largeClump && !unseen
	return !mostlySteady && !onlyClumps
}

// NeedsNoHome reports whether a tenant has no home, and its bursts in all regions together would fit an even share with room to spare.
// A home would only have the same burst refused in every other region.
func NeedsNoHome(m *Market, a *account.Account) bool {
	var calls float64
	for _, r := range m.Regions {
		calls += float64(r.Burst.Calls)
	}
	even := float64(a.Most()/a.Cost) / float64(len(m.Regions))
	const margin = 1.5 // a BurstFinder keeps two thirds of a burst that lasts a whole span
	return a.Latest().Bursts == 0 && margin*calls <= min(m.Regions[m.Here].Has, even)
}

// NoteBurst sets which regions the tenant bursts in, after a burst in this one.
// It reports false if chance could explain that burst, given the tenant's calls in all regions.
func NoteBurst(m *Market, a *account.Account) bool {
	here := &m.Regions[m.Here]
	mine, span := here.Burst, burstSpan(a)
	isPart := func(b Burst) bool {
		return b.InARow > 0 && b.Age < mine.Age+span+1 && (b == mine || b.Calls > 3*b.Steady*span)
	}
	previous := Burst{Age: Forever, InARow: settledAfter} // the tenant's last burst elsewhere
	var calls, ripple float32
	rates, steady, _ := steadyRates(m, a)
	for i, r := range m.Regions {
		if isPart(r.Burst) {
			calls += r.Burst.Calls
			continue
		}
		ripple = max(ripple, min(r.Burst.Calls, deviationsOfClumps*sqrt(float32(rates[i])*span)))
		if r.Burst.InARow > 0 && r.Burst.Age < previous.Age {
			previous = r.Burst
		}
	}
	const deviations = 4
	if float64(calls) < max(1.5*float64(ripple), deviations*math.Sqrt(steady*float64(span))) {
		return false
	}
	const roamsFor = 3600 // seconds
	roams := previous.InARow < settledAfter && mine.InARow < settledAfter
	wasShort := float64(mine.Calls) > 0.9*here.Has
	settled := mine.InARow >= settledAfter && wasShort || mine.InARow >= 2*settledAfter
	moved := !roams && (!here.Bursts || settled)
	for i := range m.Regions {
		r := &m.Regions[i]
		visited := roams && r.Burst.InARow > 0 && r.Burst.Age < roamsFor
		r.Bursts = i == m.Here || isPart(r.Burst) || visited || r.Bursts && !moved
	}
	return true
}

// These are normal deviates of the chance that a window's unit is used, as score returns for steady calls.
const (
	seenBurst      = -1.7 // by a burst no larger than the region has had
	likelyBurst    = -2.0 // by one that comes to burstPart of the limit, with the steady calls
	strayCall      = -2.4 // by a first call in any other region
	largerBurst    = -2.6 // by one of up to burstPart of the limit
	returningBurst = -3.2 // by one in a region that the tenant has just left
	anyBurst       = -3.7
)

const (
	burstMargin = 1.2  // a BurstFinder has forgotten some of a burst by its end
	burstPart   = 0.83 // which passes a burst of 80%, even of a bucket
)

// BurstStanding is Standing for a tenant who bursts in some region. Each region's Has is its part of the largest burst.
func (p *Params) BurstStanding(m *Market, a *account.Account) (parts [account.MaxRegions]float64, worthwhile bool) {
	var peaks [account.MaxRegions]float64
	means, calls, clump := steadyRates(m, a)
	calls *= Recovery(a)
	if a.Bucket.Burst != 0 { // the last second of its refill is spent early, and so evens out few steady calls
		clump *= Recovery(a) / max(Recovery(a)-1, 1)
	}
	var allPeaks, away float64
	total, justMoved := float64(a.Most()/a.Cost), false
	for i, r := range m.Regions {
		if r.Bursts {
			if peaks[i] = burstMargin * float64(r.Burst.Calls); r.Burst.InARow == 0 { // its holder has restarted
				peaks[i] = r.Has/2 + 1
			}
			justMoved = justMoved || r.Burst.InARow == 1
			allPeaks += peaks[i]
		} else {
			away += means[i] * Recovery(a)
		}
	}
	for i, r := range m.Regions {
		means[i] = max(means[i]*Recovery(a), min(p.StandingFloor*calls, away), 1e-3)
		if parts[i] = math.Floor(total * account.AwayPart); r.Declared {
			parts[i] = math.Ceil(total * burstPart)
		}
	}
	divide(parts[:len(m.Regions)], total, func(i int, n float64) float64 {
		steady, ofBursts := score(n, means[i], clump), total*peaks[i]/allPeaks
		switch {
		case !m.Regions[i].Bursts && Extended(m.Period) && n > UsualPart*total: // it has time to ask for more
			return math.Inf(-1)
		case !m.Regions[i].Bursts && n <= 1 && a.Bucket.Burst == 0:
			return max(steady, strayCall)
		case !m.Regions[i].Bursts && justMoved && n <= float64(m.Regions[i].Burst.Calls):
			return max(steady, returningBurst-n/total)
		case !m.Regions[i].Bursts:
			return steady
		case n <= peaks[i]+means[i]:
			return max(steady, seenBurst-n/ofBursts/10)
		case n <= burstPart*ofBursts-away:
			return max(steady, likelyBurst-n/ofBursts/10)
		case n <= burstPart*ofBursts:
			return max(steady, largerBurst-n/ofBursts/10)
		}
		return max(steady, anyBurst-n/ofBursts/10)
	})
	here, gain := m.Regions[m.Here], 0.0
	for i, r := range m.Regions {
		gain += shortfall(r.Has, means[i], clump) - shortfall(parts[i], means[i], clump)
	}
	own := means[m.Here]
	savesSteadyCalls := gain > p.StandingGain*own+p.BurstsNoise*math.Sqrt((own+1)*clump)
	passesLargerBursts := here.Bursts && parts[m.Here] > 1.05*here.Has+1
	return parts, savesSteadyCalls || passesLargerBursts
}

// keptForBurst is the least that a unit is worth at a home, where a burst may come at any time.
func keptForBurst(p account.Period) float64 {
	if Extended(p) {
		return 0.2 // more than any need that is not soon, since there is time to ask again
	}
	return 0.1
}

// keptBesideHome returns how many calls' worth a region keeps for its steady calls, whoever asks, if the tenant bursts elsewhere. Its share
// is only just enough. A burst's rate makes it seem to need everything, though it will most likely end within what its own region has.
func (m *Market) keptBesideHome(region, asker int) float64 {
	d := &m.Regions[region].Demand
	willRetry := m.Regions[asker].Demand.Backlog > 0 && Extended(m.Period)
	if !m.Bursts || m.Regions[region].Bursts || willRetry {
		return 0
	}
	const seconds, deviations = 10, 3
	expected := float64(min(d.Steady, establishedCalls/d.Idle)) * min(m.Left, seconds)
	if Extended(m.Period) && d.Idle < freshFor {
		expected = max(expected, 0.5) // a low rate is soon taken to have stopped
	}
	return math.Round(expected + deviations*math.Sqrt(expected))
}

// LevelAtHome is Level for a region where the tenant bursts. If the calls land on any gate, their rates differ only by chance, and
// to follow those would keep units on the move when calls need them. A bucket's would also end at gates that have no room for them.
// So only the gates at which calls wait are sent any.
func LevelAtHome(hands []Hand, cost int64, left float64) (uneven bool) {
	var all, highest float32
	for _, h := range hands {
		all, highest = all+h.Rate, max(highest, h.Rate)
	}
	const nearlyAll, clearRate = 0.9, 10
	if highest > max(nearlyAll*all, clearRate) {
		return Level(hands, cost, left)
	}
	for i := range hands {
		hands[i].Rate = 0
	}
	uneven = Level(hands, cost, left)
	for i := 1; i < len(hands); i++ {
		if h := &hands[i]; h.Need == 0 {
			h.Target = min(h.Target, h.Has)
		}
	}
	return uneven
}
