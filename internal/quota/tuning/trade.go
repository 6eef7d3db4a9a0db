package tuning

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Market is one window of one account, as one region's holder sees it.
type Market struct {
	Period  account.Period
	Wait    float64 // the seconds until the window starts; zero if it has
	Left    float64 // the seconds that it has to run, from its start or from now
	Reserve float64 // the calls that can still be drawn
	Limit   float64 // in calls
	Routine bool    // see Routine; never just after a region has returned, since that surge will last
	Calm    bool    // no other region has needed units lately
	Bursts  bool    // the tenant bursts in some region

	Here    int // the holder's own place in Regions
	Regions []RegionView

	// These are set by forecast, and are of no use before it.
	outlooks [account.MaxRegions]outlook // parallel to Regions
	clump    float64
}

// A RegionView is what the holder believes about one region.
type RegionView struct {
	Has       float64 // the calls that it had units for, when it last said so
	Age       float64 // the seconds of this window that have passed since then
	Demand    Demand
	RoundTrip float64 // in seconds
	Resting   float64 // its part of the standing weights
	Busy      bool    // it is not to be asked: it has not answered the last request, or it has only just returned

	Bursts, Declared bool  // the tenant is expected to burst there, and an operator has said so
	Burst            Burst // set only to choose weights
}

// retryAfter is how long after a refusal its retry comes, at the soonest.
const retryAfter = 1.05

// An outlook is what a region is expected to have and to need.
type outlook struct {
	has       float64 // the calls that it is likely to have units for now
	soonRate  float64 // calls a second, for the next Params.Soon
	laterRate float64 // calls a second, for the rest of the span
	backlog   float64 // the retries that will come in this window
}

// span returns how far ahead demand counts, in seconds. In an extended window there is always time to trade again.
func (m *Market) span() float64 {
	switch {
	case m.Reserve >= 1:
		return min(m.Left, drawTakes)
	case m.Period > account.MediumPeriod:
		return min(m.Left, 3)
	}
	return min(m.Left, 60)
}

// mostHeld returns how many calls one region may gather. Before a window begins, that is a usual region's part: the retries for which it
// asks may never come, and its death would forfeit the whole window. One of a few seconds is over too soon for that to matter.
func (m *Market) mostHeld() float64 {
	if m.Wait == 0 || m.Period <= account.ShortPeriod {
		return math.Inf(1)
	}
	return math.Ceil(UsualPart * m.Limit)
}

// size returns the largest Demand.Size of any region.
func (m *Market) size() (size float32) {
	for i := range m.Regions {
		size = max(size, m.Regions[i].Demand.Size)
	}
	return size
}

// forecast works out every region's outlook. surging is the region that is asking.
func (p *Params) forecast(m *Market, surging int) {
	var rates [account.MaxRegions]float64
	var total, excess, surge float64
	for i, r := range m.Regions {
		rates[i] = p.rate(r.Demand, m.Period)
		if steady := float64(r.Demand.Steady); m.Routine && m.Wait == 0 && rates[i] > steady {
			lasting := p.SurgeLasts * (rates[i] - steady)
			rates[i], surge = steady+lasting, surge+lasting
		}
		total = total + rates[i]
		excess = excess + rates[i]*float64(r.Demand.Excess)
	}
	m.clump = float64(max(clumpOf(float32(excess/(total+1e-9))), m.size()))

	if !Extended(m.Period) {
		m.smooth(rates[:len(m.Regions)], total)
	}
	if surging != m.Here && p.moved(m, surging) {
		rates[surging] = max(rates[surging], float64(m.Regions[m.Here].Demand.Mid))
		rates[m.Here], surge = 0, 0
	}
	floor := p.RateFloor*total + p.SurgeSpreads*surge
	if Extended(m.Period) {
		floor = p.ExtendedRateFloor * min(total, m.Limit/float64(min(m.Period, 60)))
	}
	for i, r := range m.Regions {
		rate := rates[i]
		// A rate that rests on a few stray calls is off by a third, and the floor is then the better guess.
		const nearFloor, strayRate = 3.4, 1.5
		if m.Routine && rate < min(nearFloor*floor, strayRate) {
			rate = floor
		}
		spent := max(rate*r.Age-p.Optimism*math.Sqrt(rate*r.Age*m.clump), 0)
		o := outlook{has: max(r.Has-spent, min(r.Has, 1)), soonRate: max(rate, floor)}
		o.laterRate = o.soonRate
		if Extended(m.Period) { // a burst says little about the minute to come
			o.laterRate = max(min(rate, float64(max(r.Demand.Mid, r.Demand.Steady))), floor)
		}
		if m.Left > retryAfter || m.Wait > 0 { // the retries will come in this window
			o.backlog = float64(r.Demand.Backlog)
		}
		m.outlooks[i] = o
	}
}

// smooth pulls the regions' rates towards their mean, as far as chance could explain how they differ. At a few calls a second
// each is off by a tenth, and units would go to the region that has been lucky.
func (m *Market) smooth(rates []float64, total float64) {
	mean, squares := total/float64(len(rates)), 0.0
	for _, rate := range rates {
		squares += (rate - mean) * (rate - mean)
	}
	// If the rates were equal, squares would come to half of this on average, and to more one time in ten.
	slow, _ := spans(m.Period)
	byChance := float64(len(rates)-1) * mean * m.clump / float64(slow)
	if squares > 0 {
		pull := min(byChance/squares, 1)
		for i, rate := range rates {
			rates[i] = rate + (mean-rate)*pull*pull // squared, so that rates which really differ are left alone
		}
	}
}

// moved reports whether a tenant's calls seem to have left this region for the one that asks: a busy
// stream has fallen silent here, just as the other has had its first few calls.
func (p *Params) moved(m *Market, asker int) bool {
	mine := m.Regions[m.Here].Demand
	theirs := m.Regions[asker].Demand
	// At 500 calls a second, chance alone often leaves out a few in a row. But after a real move the asker's
	// calls have risen, and the silence has lasted while its request was on the way.
	const shortestTrip = 0.025
	silent := mine.Idle > shortestTrip && float64(mine.Mid*mine.Idle) > p.Silence*math.Sqrt(m.clump)
	risen := theirs.Fast*fastSpan > 1 && theirs.Fast > 2*theirs.Steady
	return silent && risen && theirs.Steady < mine.Mid/2
}

// value returns how many calls a region's nth unit is expected to save, if the unit arrives after a delay.
func (p *Params) value(m *Market, region int, n, delay float64) float64 {
	o, span := &m.outlooks[region], m.span()
	usable := span - max(delay-m.Wait, 0)
	if usable <= 0 {
		return 0
	}
	if m.Wait == 0 && n <= o.backlog {
		return 1 + span/p.Soon // more than any call that may or may not come
	}
	if m.Wait > 0 {
		return max(chanceOfAtLeast(n, o.laterRate*usable, m.clump), chanceOfAtLeast(n, o.backlog-o.laterRate*span, 1))
	}
	// A unit that is needed soon saves a call now, and the same holds again for the rest of the window.
	soon := min(span, p.Soon)
	needed := p.SoonWeight*span/soon*chanceOfAtLeast(n, o.soonRate*soon, m.clump) + (1-p.SoonWeight)*chanceOfAtLeast(n, o.laterRate*span, m.clump)
	if Extended(m.Period) {
		return needed * usable / span
	}
	if delay == 0 {
		return needed
	}
	// A region spends its own units first, so a delay costs nothing while those last. It matters only in that
	// enough calls must still come after the unit has arrived.
	return min(needed, chanceOfAtLeast(max(n-o.has, 1), o.soonRate*usable, m.clump))
}

// loss is the value of a region's nth unit when it is asked to give that up. In a window of hours any
// region may get a call, so it parts with its last few units only for a pressing need.
func (p *Params) loss(m *Market, region int, n float64) float64 {
	if m.Period > account.MediumPeriod {
		return p.value(m, region, n, 0) + p.Keep/n
	}
	if m.Regions[region].isHome() {
		return max(p.value(m, region, n, 0), keptForBurst(m.Period))
	}
	return p.value(m, region, n, 0)
}

// Routine reports whether an account is of the kind that a cluster has by the hundred thousand: its units are worth
// little a few seconds later, and its tenant does not burst. A holder looks at those only when cheap tests say that it may help.
func Routine(a *account.Account) bool {
	return !Extended(a.Period) && !a.SlowBucket() && a.Latest().Bursts == 0
}

// AtRisk reports whether a region may be short of a routine account by enough to be worth a request at the given price. It is
// cheap, and spares most accounts the rest.
func (p *Params) AtRisk(has float64, d Demand, period account.Period, left, price float64) bool {
	rate, clump := p.rate(d, period), float64(d.clump())
	lacks := func(seconds, deviations float64) bool {
		expected := rate*seconds + float64(d.Backlog)
		return has < expected+deviations*math.Sqrt(expected*clump)+clump-1
	}
	const (
		tooLate = 0.06 // seconds; no transfer is so fast
		// A shortage later in the window can be left until it is likely. One that may come soon cannot.
		laterMargin, soonMargin = 0.2, 1.4
	)
	if left < tooLate || rate*left+float64(d.Backlog) <= price/4 {
		return false
	}
	return lacks(left, laterMargin) || lacks(min(left, p.Soon), soonMargin)
}

// OpensShort reports whether a region's opening may be gone before units that it asks for in the window itself could come.
func (p *Params) OpensShort(opening float64, d Demand, period account.Period) bool {
	const ahead = 0.7 // seconds
	return opening < p.rate(d, period)*ahead+float64(d.Backlog)
}

// Tight reports whether a region is near enough to running out that its holder should follow every call.
func (p *Params) Tight(m *Market) bool {
	here := m.Regions[m.Here]
	return chanceOfAtLeast(here.Has+1, p.rate(here.Demand, m.Period)*m.Left, float64(here.Demand.clump())) > p.TightRisk
}

// Requests returns how many calls' worth to ask of each region. A request must be expected to save price calls.
func (p *Params) Requests(m *Market, price float64) (wants [account.MaxRegions]float64) {
	if float64(m.Regions[m.Here].Demand.Idle) > min(float64(m.Period), 30)+1 {
		return wants // or regions that get no calls would pass the last units round among themselves
	}
	p.forecast(m, m.Here)
	total, richest := 0.0, m.Here
	for i := range m.Regions {
		total += m.outlooks[i].has
		if m.outlooks[i].has > m.outlooks[richest].has {
			richest = i
		}
	}
	wants = p.bid(m, math.Ceil(total/biddingSteps), price)

	// If these are the first calls of a tenant that has changed region, the richest region will know.
	here, r := m.Regions[m.Here], m.Regions[richest]
	recent := float64(here.Demand.Fast * fastSpan)
	if !here.Demand.Established && recent > max(p.Arrival, here.Has) && price < 1 && richest != m.Here && !r.Busy && r.Has > total/2 {
		wants[richest] = max(wants[richest], 1)
	}
	return wants
}

// biddingSteps is into how many pieces a large window is cut, to bound the work of bidding for it.
const biddingSteps = 48

// bid takes a step at a time from the region that would miss it least, for as long as it is worth more here.
func (p *Params) bid(m *Market, step, price float64) (wants [account.MaxRegions]float64) {
	has := m.outlooks[m.Here].has
	if first := p.value(m, m.Here, has+1, 0); first <= p.Friction || first*step*biddingSteps < price {
		return wants
	}
	// For each region, gains has the calls that all its steps so far would save, and costs what a unit of its next step is worth to it.
	var gains, costs [account.MaxRegions]float64
	next := func(i int) float64 {
		return min(step, math.Floor(m.outlooks[i].has-m.keptBesideHome(i, m.Here)-wants[i]+0.5))
	}
	quote := func(i int) {
		costs[i] = math.Inf(1)
		if i != m.Here && !m.Regions[i].Busy && next(i) >= 1 {
			// These two are small, and only choose the nearest and richest among regions that need nothing.
			const perSecond, forLastUnit = 0.05, 0.005
			n := m.outlooks[i].has - wants[i]
			costs[i] = p.loss(m, i, n-(next(i)-1)/2) + perSecond*m.Regions[i].RoundTrip + forLastUnit/n
		}
	}
	for i := range m.Regions {
		quote(i)
	}
	most := m.mostHeld()
	for range biddingSteps + len(m.Regions) { // each region's last step may be a short one
		giver := slices.Index(costs[:], slices.Min(costs[:len(m.Regions)]))
		if giver < 0 || math.IsInf(costs[giver], 1) {
			break
		}
		n := min(next(giver), math.Floor(most-has))
		if n < 1 {
			break
		}
		gain := p.value(m, m.Here, has+(n+1)/2, m.Regions[giver].RoundTrip) - costs[giver]
		if !(gain > p.Friction) { // written so, it is also true of a NaN
			break
		}
		has += n
		wants[giver] += n
		gains[giver] += gain * n
		quote(giver)
	}
	for i := range m.Regions {
		if gains[i] < price {
			wants[i] = 0
		}
	}
	return wants
}

// Gift returns how much of a request to grant: the units that are worth more to the asker than here.
func (p *Params) Gift(m *Market, asker int, want float64) float64 {
	p.forecast(m, asker)
	mine, theirs := m.Regions[m.Here].Has, m.Regions[asker].Has
	if p.moved(m, asker) {
		want = mine // the asker cannot know yet how much it will need
	}
	low, high := 0.0, math.Floor(min(want, mine-m.keptBesideHome(m.Here, asker), max(m.mostHeld()-theirs, 0)))
	const mostHalvings = 64 // above 2^52 a float64 cannot count by ones, and the two ends might never meet
	for i := 0; i < mostHalvings && low < high; i++ {
		n := math.Ceil((low + high) / 2)
		if p.value(m, asker, theirs+n, m.Regions[asker].RoundTrip/2) > p.loss(m, m.Here, mine-n+1) {
			low = n
		} else {
			high = n - 1
		}
	}
	return low
}
