package tuning

import (
	"math"
	"math/bits"

	"github.com/tollgate/tollgate/internal/bank/book"
)

const (
	// A gate says that it is low with this part of a bucket left. Its bank learns of a clump only so, and units from afar take six calls to come.
	lowPart = 0.7
	// lowOfWindow is the same for a window.
	lowOfWindow = 0.35
	// topPart is the most of a bucket's pool that one top-up takes.
	topPart = 0.25
	// A bucket of a tenant that is over its limit stays with the gates if each has room for so many calls. A smaller one would spill.
	ample = 5
	// leastSeat is the fewest calls that a bucket's float must give each gate.
	leastSeat = 2
	// lately is the part of a long window's slow count that is of the last eight seconds, if calls are steady.
	lately = 0.4
	// refloat is how many milliseconds after a recall the gates get a bucket's float back.
	refloat = 600
	// A float must be wrong by this part to be worth a notice. A bucket's room comes and goes with every clump.
	farOfWindow, farOfBucket = 0.15, 0.4
)

// LowWater returns below how many units of a window a gate asks for more, if it has just been given so many.
func LowWater(units float64) float32 { return float32(units * lowOfWindow) }

// LowLevel is LowWater for a bucket. Where many gates have a few units each, a gate refills by itself as fast as chance drains it,
// and the first hops warn the bank while the others still have plenty. So those never say that they are low.
func LowLevel(units float64, seats int) float32 {
	const plenty, chance = 28, 4
	if units*float64(seats) >= plenty {
		return float32(min(units*lowPart, units-chance))
	}
	return float32(units * lowPart)
}

// LastingReportsApart returns the milliseconds that a gate leaves between its reports on windows of over 10 s, so that a bank gets 20,000 a second at most.
// One that runs low still says so at once. So what the bank has yet to hear of is never more than the gates were given.
func LastingReportsApart(seats int) float64 { return float64(seats) / 20 }

// TopUpBucket returns how many units of a bucket's pool to sell a gate that is low.
func TopUpBucket(pool float64) float64 { return pool * topPart }

// TopUp is the same for a window.
func (d *Demand) TopUp(v *View, r Report) float64 {
	seats := float64(max(v.Seats, 1))
	rate := max(d.rate()/seats, (r.Used+r.Refused)/float64(max(r.Span, 200)))
	switch left := float64(v.Window.End - v.Now); {
	case d.refusing(v.Now) > v.Pool: // a dear call is gathering units
		return 0
	case v.Fleeting:
		return min(v.need(rate*left, 2)-r.Left, v.Pool/seats)
	default:
		wanted := max(v.need(rate*min(left, 8000), 2), 8*v.Cost)
		if !v.lends() { // a gate that dies forfeits these, so it goes by what calls have lately taken, and no forecast
			lastSecond := r.Used * float64(ReportAfter) / float64(max(r.Span, ReportAfter))
			wanted = min(wanted, lastSecond+float64(d.slow)*lately/seats)
		}
		return min(max(wanted, v.Usual.Flow/seats)-r.Left, v.Pool/(seats+1))
	}
}

// A region is large from manySeats on. Half of its gates are then low only if calls come to them all.
const manySeats = 8

// ReportsSeldom reports whether a gate that has so much room of a bucket waits for ReportSeldomAfter. In a large region such reports
// would outnumber hops. The bank still hears of calls all the time, from one gate or another, and at once if they run low.
func ReportsSeldom(room float64, seats int) bool { return seats >= 2*manySeats && room > 0 }

// NoteLow is told of a gate that is low, by some number that is its own.
func (d *Demand) NoteLow(gate uint64) {
	if d.lows < 1 {
		d.lowGates = 0
	}
	d.lowGates |= 1 << (gate % 32)
}

// Recalls reports whether a call that would be refused should wait for the gates' units.
func (d *Demand) Recalls(v *View) bool {
	if d.isStarved(v.Now) && (v.Bucket && v.isAmple(v.Floated) || !v.Bucket && v.Now-d.recalledAt < UnitsComeIn) {
		return false
	} else if v.Bucket && v.isAmple(v.Floated) && v.Seats >= manySeats && bits.OnesCount32(d.lowGates) >= min(v.Seats, 32)/2 {
		return false // the gates have little to give back, and every call would hop until they had a float again
	}
	d.recalledAt = v.Now
	return true
}

// Recalled returns the float that a recall leaves of a bucket. If a large region's gates had none of a busy one, its hops alone would swamp the bank.
func (d *Demand) Recalled(v *View) book.Share {
	const busy = 0.5 // calls a millisecond
	if half := (book.Share{Flow: v.Float.Flow * 3 / 4, Room: v.Float.Room / 2}); v.Seats >= manySeats && d.rate() > busy*v.Cost && v.isAmple(half) {
		return half
	}
	return book.Share{}
}

func (v *View) isAmple(float book.Share) bool { return float.Room > ample*v.Cost*float64(v.Seats) }

// worthFloating returns a float, or none if it would give each gate too little to save more messages than it costs.
func (v *View) worthFloating(float book.Share) book.Share {
	if v.Bucket && float.Room < leastSeat*v.Cost*float64(v.Seats) {
		return book.Share{}
	}
	return float
}

// float returns the float that the gates should have, and whether it is worth a notice.
func (d *Demand) float(v *View) (float book.Share, changes bool) {
	if float = v.worthFloating(v.Usual); v.Bucket && d.isStarved(v.Now) {
		if float.Flow = v.Held.Flow; !v.isAmple(float) {
			return float, false
		}
	}
	if v.Bucket && float.Room == 0 && v.Floated.Room == 0 {
		return float, false // the gates have none as it is
	}
	by := farOfWindow
	if v.Bucket {
		by = farOfBucket
	}
	far := func(a, b float64) bool { return math.Abs(a-b) > max(a, b)*by }
	return float, (!v.Bucket || float64(v.Now-d.recalledAt) > refloat) && (far(v.Float.Flow, float.Flow) || far(v.Float.Room, float.Room))
}
