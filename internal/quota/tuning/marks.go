package tuning

import "time"

// This file sizes what gates and regions keep in hand of long windows. Unlike the rest of the package, it counts in units.

const (
	// RecentSpan is how many seconds' worth of calls a Recent holds. A gate keeps that much in hand, which outlasts
	// the 3 s in which a dead broker is replaced, and stays under the 10 s that a gate's crash may cost.
	RecentSpan = 7500 * time.Millisecond
	// LowWater is the fraction of that at which the gate asks for more.
	LowWater = 0.6
	// fewCalls is how many recent calls earn no units in hand. Each of them can wait a millisecond for the broker.
	fewCalls = 2

	// Seats together hold one part in seatsPart of a limit, and none is granted once crashes have taken one part in lostPart.
	// So a tenant that has stopped calling keeps 97% of its limit, however many gates die.
	seatsPart, lostPart = 100, 66
	// leastSeats keeps a seat small in a small cluster too.
	leastSeats = 20

	// usualCalls is how many calls in a row make a region the tenant's usual one.
	usualCalls = 10
	// usualLow is the part of what is left at which the usual region asks for more. The promise is half.
	usualLow = 0.53
	// homeLow is the part of what a declared home has outright, at which it asks for more. The promise is 80% of what is left.
	homeLow = 0.96
	// promisedBurst is the burst that a region keeps ready where the limit allows, with a few calls to spare.
	promisedBurst = 203
)

// A Recent estimates how many units were spent in the last RecentSpan.
type Recent struct {
	units float64
	at    time.Duration
	last  time.Duration // when any were last added
}

// Add counts the units that were spent since the last call, and returns the estimate.
func (r *Recent) Add(units int64, now time.Duration) int64 {
	spans := float64(now-r.at) / float64(RecentSpan)
	r.units = r.units*max(1-spans, 0) + float64(units)/max(spans, 1)
	r.at = now
	if units > 0 {
		r.last = now
	} else if now-r.last >= RecentSpan/2 {
		r.units = 0
	}
	return int64(r.units)
}

// Resume says that units are being spent now. After a quiet time, that keeps the next Add from spreading them over all of it.
func (r *Recent) Resume(now time.Duration) {
	if now-r.last >= RecentSpan {
		*r = Recent{at: now, last: now}
	}
}

// Seat returns what a gate keeps in hand of a limit that is in use anywhere, so that its own first call does not wait.
// It is zero for a limit of under 2,000 calls.
func Seat(limit, cost, lost int64, gates int) int64 {
	if lost > limit/lostPart {
		return 0
	}
	return limit / (seatsPart * int64(max(gates, leastSeats))) / cost * cost
}

// EarnedSeat bounds the seat of a gate that has spent so much of a window. A dead gate's seat counts in full
// against a lowered limit, so it must be small beside what the tenant has spent, and not only beside the old limit.
func EarnedSeat(spent, cost int64) int64 {
	const idleCalls = 10
	return max(spent/cost, idleCalls) * cost
}

// Headroom returns what a gate should keep in hand.
func Headroom(seat, recent, cost int64) int64 { return max(seat, (recent/cost-fewCalls)*cost) }

// FairHeadroom returns the most that one of a region's gates may have in hand, when the broker has so much to share out.
// Half stays with the broker, so that a call at another gate seldom has to wait for a recall.
func FairHeadroom(pool int64, gates int) int64 { return pool / (2 * int64(max(gates, 1))) }

// A Need is the cost of the cheapest call that a region has refused or is holding.
type Need struct {
	Least  int64
	Region int
}

// YieldsTo reports whether a region that has so many units keeps none of them against another's need.
// All regions put needs in one order, so the first is always met.
func (n Need) YieldsTo(other Need, has int64) bool {
	return max(has, 0) < n.Least && (other.Least < n.Least || other.Least == n.Least && other.Region < n.Region)
}

// A ShareState is what a region's broker knows of one long window.
type ShareState struct {
	Limit, Cost int64
	Held        int64 // by the region: at its broker, and in its gates' hands
	Left        int64 // in all regions and the reserve together
	Reserve     int64
	Others      int64 // held by the other regions that can answer, as far as the log knows
	Recent      int64 // spent in the region, in the last RecentSpan
	Backlog     int64 // refused in the region, and not yet retried
	Regions     int
	// IsUsual is set if this is the tenant's usual region, and HasUsual if any is.
	IsUsual, HasUsual bool
	// Outright is what a declared home should have of Left, before the rest is divided. IsHome is set if this region is that one.
	Outright int64
	IsHome   bool
}

// outright returns what this region should have as the declared home.
func (s ShareState) outright() int64 {
	if s.IsHome {
		return s.Outright
	}
	return 0
}

// resting returns the region's part of what is left beyond Outright, when no calls are in sight.
func (s ShareState) resting() int64 {
	part := 1 / float64(s.Regions)
	switch {
	case s.IsUsual:
		part = UsualPart
	case s.HasUsual:
		part = (1 - UsualPart) / float64(max(s.Regions-1, 1))
	}
	return int64(part * float64(s.Left-s.Outright))
}

// ready returns what the region should hold for a burst. A crash forfeits it, so it is about two bursts, or a hundredth of a large limit.
func (s ShareState) ready() int64 {
	return s.outright() + min(s.resting(), max(2*burstCalls*s.Cost, s.Limit/100))
}

// Excess returns how much the region holds and has no use for, and whether it may have more to spare later.
// A little over what it should hold is not worth an entry in the log.
func (s ShareState) Excess() (units int64, later bool) {
	keep := max(s.ready(), 2*(s.Recent+s.Backlog))
	slack := max(s.ready()/8, fewCalls*s.Cost)
	if s.Held > keep+slack {
		units = s.Held - keep
	}
	return units, s.Held > s.ready()+slack
}

// Depleted reports whether the region has much less than it should hold for a burst, while the reserve has units.
func (s ShareState) Depleted() bool { return s.Reserve >= s.Cost && s.Held < s.ready()/2 }

// Want returns how much to ask the log for, or zero. The request is pressing if calls will soon be refused without it.
func (s ShareState) Want() (units int64, pressing bool) {
	ready := s.ready()
	low := max(ready/2, int64(float64(s.outright())*homeLow))
	if s.IsUsual || s.Reserve > 0 {
		low = max(low, min(int64(float64(ready)*usualLow/UsualPart), promisedBurst*s.Cost))
	}
	busy := s.Recent*2/5 + s.Backlog // three seconds of calls
	if s.Held >= max(low, busy) {
		return 0, false
	}
	return max(min(max(ready, s.Recent+2*s.Backlog), s.Left)-s.Held, 0), s.Held < busy
}

// Gift returns how much to give to a region that has asked for so much. If that region is refusing calls, every other gives
// in proportion to what it holds. Otherwise each gives only what it has beyond its resting part.
// yields breaks the tie between two regions that each hold a part of one call.
func (s ShareState) Gift(want int64, urgent, yields bool) int64 {
	if !urgent {
		return max(min(want, s.Held-max(s.outright()+min(s.resting(), burstCalls*s.Cost), s.Recent+s.Backlog)), 0)
	}
	spare := s.Held - s.Backlog - min(s.Recent/7, s.Held/2)/s.Cost*s.Cost // it keeps a second of its own calls
	if yields && s.Held < s.Cost {
		spare = s.Held
	}
	if spare <= 0 {
		return 0
	}
	part := float64(want) * float64(s.Held) / float64(s.Held+s.Others)
	return min((int64(part)/s.Cost+1)*s.Cost, want, spare)
}

// BecomesUsual reports whether a region that has spent so much, since any other last did, should become the usual one.
// A larger limit needs none, since every region keeps a whole burst of it ready.
func (s ShareState) BecomesUsual(streak int64) bool {
	isOpen := !s.IsUsual && s.Outright == 0
	return isOpen && streak >= usualCalls*s.Cost && s.Limit <= 2*burstCalls*s.Cost*int64(s.Regions)
}

// Small reports whether a limit is so small that other regions should hear of each call within seconds.
func Small(limit, cost int64) bool { return limit/cost <= 10*burstCalls }
