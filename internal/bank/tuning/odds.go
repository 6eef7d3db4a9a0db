package tuning

import "math"

// Trading compares what one more unit is worth to two regions, in calls that it would save from being refused.

// A Need is how many units a region has now, and how many it expects its calls to take.
type Need struct{ Has, Mean float64 }

const (
	// Whoever has chosen a bucket expects calls to come together: about so many, or this part of a small one's burst.
	clumpCalls  = 2.8
	clumpOfRoom = 0.06
	// doubling is the chance that a rate is twice its forecast. It has a busy region take room to grow, if nobody else wants that.
	doubling = 0.04
	// roomStays is for how many times its time to fill a bucket's room stays where it is put.
	roomStays = 2.3
)

// clump returns how many calls are taken to come together.
func (v *View) clump() float64 {
	if v.Bucket {
		return min(max(v.Whole.Room/v.Cost*clumpOfRoom, 1), clumpCalls)
	}
	return 1
}

// clumping returns the variance of the number of calls, over its mean.
func (v *View) clumping() float64 { return 2*v.clump() - 1 }

// need returns how many units calls take, with z standard deviations to spare.
func (v *View) need(mean, z float64) float64 { return mean + z*math.Sqrt(mean*v.Cost*v.clumping()) }

// odds returns the chance that the region would use one more call, if it had so many more units.
func (v *View) odds(n Need, more float64) float64 {
	has, mean := max(n.Has+more, 0)/v.Cost, max(n.Mean/v.Cost, 1e-6)
	if v.Bucket {
		has, mean = has/v.clump(), mean/v.clump()
		return min(mean, 1) * tail(math.Sqrt(has)-math.Sqrt(mean))
	}
	k := has + continuity
	ratio := math.Log(k / mean)
	return (1-doubling)*poisson(k, mean, ratio) + doubling*poisson(k, 2*mean, ratio-math.Ln2)
}

const continuity = 0.2

// poisson returns about the chance of more than k calls, by the signed root of the deviance. ratio is the logarithm of k over the mean.
func poisson(k, mean, ratio float64) float64 {
	return tail(math.Copysign(math.Sqrt(max(k*ratio-k+mean, 0)), k-mean))
}

// A bargain weighs dozens of odds, and math.Erfc was half of what a trade cost. So it is read from a table, to within 0.0001.
const tailSteps, tailEnds = 32, 4

var tails = func() (t [tailSteps*tailEnds + 2]float32) {
	for i := range t {
		t[i] = float32(math.Erfc(float64(i)/tailSteps) / 2)
	}
	return t
}()

// tail returns half of math.Erfc.
func tail(x float64) (p float64) {
	if at := math.Abs(x) * tailSteps; at < tailSteps*tailEnds {
		i := int(at)
		p = float64(tails[i]) + (at-float64(i))*float64(tails[i+1]-tails[i])
	}
	if x < 0 {
		return 1 - p
	}
	return p
}

// loss returns the units a millisecond that a share of a bucket refuses, by the formula for a dam with exponential inputs.
// Its room is counted in clumps.
func loss(flow, clumps, rate float64) float64 {
	load := rate / max(flow, rate*1e-6, 1e-18)
	return rate * ((1-doubling)*spill(load, clumps) + doubling*spill(2*load, clumps))
}

// spill returns the part of its calls that a dam refuses.
func spill(load, clumps float64) float64 {
	const negligible = 12 // a power of e, beside which 1 is
	switch power := (1 - load) * clumps; {
	case power > negligible:
		return 0
	case power < -negligible:
		return 1 - 1/load
	case math.Abs(1-load) < 1e-6:
		return 1 / (1 + clumps)
	default:
		return (1 - load) / (exp(power) - load)
	}
}

// exp is math.Exp for small powers, to five digits and in a third of the time.
func exp(x float64) float64 {
	whole := int64(x*math.Log2E+1024.5) - 1024
	r := x - float64(whole)*math.Ln2
	square := r * r
	return (1 + r + square*(1./2+r*(1./6)+square*(1./24+r*(1./120)))) * math.Float64frombits(uint64(whole+1023)<<52)
}

// flowWorth returns the chance that more Flow would be used, if the region had so much more.
// A bucket's flow is worthless without room, and its room without flow, so each is judged as if there were some of the other.
func (v *View) flowWorth(a *Ask, more float64) float64 {
	if !v.Bucket {
		return v.odds(Need{a.Held.Flow, a.Rate * v.length()}, more)
	}
	clump := v.clump() * v.Cost
	flow, clumps, step := max(a.Held.Flow+more, 0), max(a.Held.Room, min(2*clump, v.Whole.Room))/clump, v.flowGrain()
	return (loss(flow, clumps, a.Rate) - loss(flow+step, clumps, a.Rate)) / step
}

// roomWorth returns how often a unit of a bucket's room would save a call before it next moves, if the region had so much more.
func (v *View) roomWorth(a *Ask, more float64) float64 {
	perClump := 1 / (v.clump() * v.Cost)
	flow, room, step := max(a.Held.Flow, min(a.Rate, v.Whole.Flow)/2), max(a.Held.Room+more, 0), v.roomGrain()
	return (loss(flow, room*perClump, a.Rate) - loss(flow, (room+step)*perClump, a.Rate)) / step * roomStays * v.length()
}

// flowGrain and roomGrain return the least that is worth moving.
func (v *View) flowGrain() float64 {
	if v.Bucket {
		return v.Whole.Flow / 100
	}
	return v.Cost
}

func (v *View) roomGrain() float64 { return min(v.Cost, v.Whole.Room/20) }

// A bargain is between a giver and an asker, who is taken to get as much from each of so many givers.
type bargain struct {
	has, grain, givers float64
	// The last grain must be worth margin times as much to the asker as to the giver, and gain more.
	margin, gain float64
}

// strike returns how much to give. Each side says what a grain would be worth to it, if it had so much more.
func (b bargain) strike(own, asker func(more float64) float64) float64 {
	isWorth := func(grains float64) bool {
		return asker(((grains-1)*b.givers+(b.givers-1)*rank)*b.grain) > b.margin*own(-grains*b.grain)+b.gain
	}
	least, most := 1.0, math.Floor(b.has/b.grain+1e-6)
	if !(most >= 1) || !isWorth(1) {
		return 0
	}
	for most-least >= max(1, least/16) {
		if middle := min(math.Ceil(math.Sqrt(least*(most+0.5))), most); isWorth(middle) {
			least = middle
		} else {
			most = middle - 1
		}
	}
	return least * b.grain
}

// rank is the part of the other givers that each takes to have given before it.
const rank = 0.2
