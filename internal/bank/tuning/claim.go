package tuning

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A burst is over before units can come. So a region that has had one is the tenant's home, and claims a share for the next.
// One that has had all the latest calls is the usual region, and claims less.

// A Claim is what a region wants whatever its rate.
type Claim struct {
	Size  float64   // it wants to be able to spend so much at once
	Burst float64   // the burst that has made it a home, or zero if it is only the usual region
	At    book.Time // of that burst
}

type bursts struct {
	// A run is the units of up to runLasts, and before is the rate as it began. Gates were last low in it at lowAt.
	run, before           float32
	runFrom, runAt, lowAt book.Time
	calls                 float32 // units, since another region last asked

	// A peak is a run that is well above the rate. It is a burst if the calls that follow it are not.
	peak, beforePeak, sincePeak, burst float32
	peakAt, burstAt, claimedAt         book.Time
	claimsInVain                       uint8
}

const (
	runLasts               = 3000
	steadyAfter            = 400 // a run that keeps gates low for so long is no fan-out
	homeLasts              = 25 * 3600_000
	claimEvery             = 30_000
	seatingAgain book.Time = 700 // doubled for each claim that has been made in vain

	// leastClaimed is the fewest calls that a limit must hold to have a home, or a bucket a usual region. Below that, any clump looks like a burst.
	leastClaimed = 90
	homePart     = 0.92 // a little over the 90% that a home is promised
	awayPart     = 0.02 // what every other region keeps beside a home
	declaredPart = 0.83 // a little over the 80% that a declared one is promised
	burstSpare   = 1.1  // the next burst may be larger
	usualAfter   = 10   // calls
	usualPart    = 0.52
	usualCalls   = 200 // the most that the usual region claims
	keepZ        = 3   // standard deviations that steady calls keep from a claim
)

func (d *Demand) count(now, span book.Time, units float32, isLow bool) {
	if now-d.runFrom > runLasts {
		d.run, d.before, d.runFrom = 0, float32(d.rate()), now-span
	}
	if d.run, d.runAt, d.calls = d.run+units, now, d.calls+units; isLow {
		d.lowAt = now
	}
	if d.runFrom != d.peakAt {
		d.sincePeak += units
	}
}

func (d *Demand) isSteady() bool {
	return d.lowAt-d.runFrom > steadyAfter || d.before*runLasts > d.run/4
}

// noteBurst looks for a burst of more than an equal share. A smaller one needs no home.
func (d *Demand) noteBurst(v *View) {
	if d.peak > 0 && v.Now-d.peakAt > 2*runLasts {
		if d.sincePeak-d.beforePeak*float32(v.Now-d.peakAt-runLasts) < d.peak/3 {
			d.burst, d.burstAt, d.claimedAt = d.peak, v.Now, 0
			d.slow, d.fast = min(d.slow, d.beforePeak*d.age), min(d.fast, d.beforePeak*fastMemory*d.pace) // it was no rate
		}
		d.peak, d.peakAt = 0, d.runFrom+1
	}
	size, excess := v.size(v.Whole), float64(d.run)-v.need(float64(d.before)*float64(d.runAt-d.runFrom+ReportAfter), 3)
	isOpen := d.runFrom == d.peakAt || d.peak == 0 && d.runFrom > d.peakAt
	if isOpen && v.lends() && size >= leastClaimed*v.Cost && excess > size/float64(max(v.Regions, 1)) {
		d.peak, d.peakAt, d.beforePeak, d.sincePeak = float32(excess), d.runFrom, d.before, 0
	}
}

func (d *Demand) claim(v *View) Claim {
	switch size := v.size(v.Whole); {
	case v.IsHome && v.lends():
		return Claim{v.size(v.Base), declaredPart * size / burstSpare, v.Now}
	case v.HasHome:
	case d.burst > 0 && v.Now-d.burstAt < homeLasts:
		return Claim{homePart * size, float64(d.burst), d.burstAt}
	case d.seating(v) > 0:
		return Claim{Size: d.seating(v)}
	case float64(d.calls) >= usualAfter*v.Cost && float64(d.run) < max(float64(d.calls)/2, usualAfter*v.Cost): // and they are not one burst
		return Claim{Size: v.usual()}
	}
	return Claim{}
}

// seating returns what a large region claims of a bucket that it uses much, so that every gate can have some. Its calls alone would need less.
func (d *Demand) seating(v *View) float64 {
	const much, mostPart, callsEach = 0.12, 0.68, 5
	const smallBucket = 100 // calls; the other regions need what they have of one
	size, calls := v.Whole.Room, float64(v.Seats)*v.Cost
	claim := min(mostPart*size, callsEach*calls)
	if !v.Bucket || d.rate() < much*v.Whole.Flow || size < smallBucket*v.Cost || claim < size/4 || claim < 1.25*leastSeat*calls {
		return 0
	}
	return claim
}

// usual returns what the usual region claims.
func (v *View) usual() float64 {
	size := v.size(v.Whole)
	if v.Bucket && size < leastClaimed*v.Cost || v.Reserve > 0 {
		return 0
	}
	return min(usualPart*size, usualCalls*v.Cost)
}

// claims reports whether a claim is worth an ask.
func (d *Demand) claims(v *View, a *Ask) bool {
	has := v.size(v.Held)
	if !v.lends() {
		has = a.Units.Has
	}
	every := book.Time(claimEvery)
	if a.Burst == 0 && a.Size == d.seating(v) { // a busy bank may have dropped the last, and every call hops meanwhile
		every = min(seatingAgain<<d.claimsInVain, every)
	}
	if has >= 0.97*a.Size {
		d.claimsInVain = 0
		return false
	}
	return v.Now-d.claimedAt > every
}

// calmFor returns how many units gates that are not low may report, before a claim may have to be made.
func (d *Demand) calmFor(v *View) float64 {
	calm := v.size(v.Whole)/float64(max(v.Regions, 1))/2 + d.rate()*runLasts
	if v.usual() > v.size(v.Held) && v.Now-d.claimedAt > claimEvery {
		return min(calm, usualAfter*v.Cost-float64(d.calls))
	}
	return calm
}

// steady returns the share that calls at a rate need, if they come one by one.
func (v *View) steady(rate float64) book.Share {
	mean := max(rate, 0) * v.length()
	spread := keepZ * math.Sqrt(mean*v.Cost)
	if v.Bucket {
		return book.Share{Flow: (mean + spread) / v.length(), Room: spread + v.Cost}
	}
	return book.Share{Flow: mean + spread}
}

// defend lowers an offer, so that a home keeps enough for its bursts. It still gives what steady calls need, or refused ones.
func (d *Demand) defend(v *View, own, a *Ask, o *Offer) {
	spare := max(v.size(v.Held)-min(own.Burst*burstSpare, own.Size), 0)
	switch most := max(spare, v.size(v.steady(a.Rate-v.strays()))-v.size(a.Held)); {
	case own.Burst == 0 || v.size(o.Share) <= spare:
	case a.Cost > 0: // it claims again once the asker has had time to, if that was a burst
		o.Again, d.reclaimAt, d.claimedAt = true, v.Now+2*runLasts+ReportAfter, 0
	case v.Bucket:
		o.Room = min(o.Room, most)
	default:
		o.Flow, o.Units = min(o.Flow, math.Ceil(most/v.Cost)*v.Cost), min(o.Units, most)
	}
}

// yield raises an offer to the region's part of a claim. It keeps what its own calls need.
func (d *Demand) yield(v *View, own, a *Ask, o *Offer) {
	hasCalls := float64(d.calls) > 2*v.Cost
	isOutdone := v.Bucket && a.Rate > 4*own.Rate
	if d.calls = 0; a.Size == 0 || a.Burst == 0 && (hasCalls && !isOutdone || own.Burst > 0) {
		return
	}
	size, others := v.size(v.Whole), float64(max(v.Regions-1, 1))
	if own.Burst*burstSpare+a.Burst > homePart*size && own.At < a.At {
		d.burst, own.Burst = 0, 0 // the home has moved
	}
	kept := max(awayPart, own.Burst*burstSpare/size)
	if a.Burst == 0 {
		kept = (1 - max(usualPart, a.Size/size)) / others
	}
	// spare returns what to give of something. Each giver gives a little more than its part of what the asker lacks.
	spare := func(held, needs, theirs, whole float64) float64 {
		return max(min(held-max(needs, kept*whole), (a.Size/size*whole-theirs)*min(1.5*held/max(whole-theirs, held, 1e-15), 1)), 0)
	}
	steady, units := v.steady(d.rate()), own.Units.Has-v.need(own.Units.Mean, keepZ)
	switch flow := spare(v.Held.Flow, steady.Flow, a.Held.Flow, v.Whole.Flow); {
	case v.Bucket:
		o.Flow, o.Room = max(o.Flow, flow), max(o.Room, spare(v.Held.Room, steady.Room, a.Held.Room, size))
	case v.lends():
		o.Flow = max(o.Flow, math.Floor(flow/v.Cost+1e-6)*v.Cost)
		o.Units = max(o.Units, min(o.Flow, units))
	default:
		left := own.Units.Has*others + a.Units.Has // if the others have as much
		o.Units = max(o.Units, math.Ceil(min((min(usualPart*left, a.Size)-a.Units.Has)/others, units)))
	}
}
