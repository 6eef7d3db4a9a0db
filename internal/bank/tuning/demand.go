package tuning

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// Demand is what a bank remembers of an account's calls. It holds no pointers, and its zero value is of an idle account.
type Demand struct {
	forecast
	bursts   // claim.go
	dealings // trade.go

	dearest                                  float32 // of the calls that have just been refused
	refusedAt, heldAt, starvedAt, recalledAt book.Time

	// As of the last review, a bucket is not short while it lacks no more than mayLack, and its pool has safePool.
	reviewAt          book.Time // at the latest
	mayLack, safePool float32
}

type forecast struct {
	at book.Time
	// These are the units that calls have wanted, each fading with its own memory.
	recent, fast, slow float32
	refused            float32
	age                float32 // the milliseconds that slow covers
	memory             float32 // of slow
	pace               float32 // by which the other memories are stretched, for a slow window
	lacks, flow        float32 // about how far the region's part of a bucket is from full, and its refill
	lows               float32 // gates that have just said that they are low
	lowGates           uint32  // a bit for each of those
	calm               float32 // so many more units may be reported before the account is reviewed
}

// These are in milliseconds.
const (
	recentMemory  = 180  // a clump
	fastMemory    = 1500 // longer than gates take to report
	bucketMemory  = 6000 // of slow, for a bucket: its level remembers calls for about so long
	slowMemory    = 20000
	refusedMemory = 1500 // a client retries after a second
	lowsMemory    = 300
	// A rate is taken over at least so long, or the first call would be a flood.
	leastFastAge = 700
	leastSlowAge = 2000
	// The memories are stretched for a limit whose window, or whose time to fill, is longer than this.
	usualLength = 5000
)

// The rate has changed if the fast count is so many standard deviations from it, and beyond these factors, since reports come in lumps.
const (
	changeZ      = 4
	lowSlack     = 0.8
	highSlack    = 2.5
	silentClumps = 1.5 // or if so many should have come since the last
)

// fade is near enough to e to the −x.
func fade(x float64) float32 { return float32(1 / (1 + x*(1+x*(0.5+x/6)))) }

func (d *Demand) decay(now book.Time) {
	elapsed, pace := float64(now-d.at), float64(max(d.pace, 1))
	if d.at == 0 || elapsed <= 0 {
		d.at = max(d.at, now)
		return
	}
	memory := max(d.memory, float32(bucketMemory))
	slowly := fade(elapsed / float64(memory))
	d.at, d.age = now, d.age*slowly+(1-slowly)*memory
	d.slow, d.price, d.busiestRate = d.slow*slowly, d.price*slowly, d.busiestRate*slowly
	d.recent *= fade(elapsed / recentMemory)
	d.fast *= fade(elapsed / (fastMemory * pace))
	d.refused *= fade(elapsed / refusedMemory)
	d.lows *= fade(elapsed / lowsMemory)
	d.lacks = max(d.lacks-d.flow*float32(elapsed), 0)
}

// Observe takes in a report, or a hop as one with no Span. It reports whether the account should be reviewed.
func (d *Demand) Observe(now book.Time, r Report, low bool) bool {
	if d.at == 0 {
		d.at = now - r.Span
	}
	d.decay(now)
	units, isHop := float32(r.Used+r.Refused), r.Span == 0 && !low
	d.count(now, r.Span, units, low || isHop)
	d.recent += units * float32(min(recentMemory/float64(r.Span+1), 1))
	d.fast, d.slow, d.calm, d.refused = d.fast+units, d.slow+units, d.calm-units, d.refused+float32(r.Refused)
	if isHop {
		d.lacks += units
	} else if low && r.Span > 0 {
		d.lacks, d.lows = d.lacks+float32(min(r.Used, r.Space)), d.lows+1
	}
	return d.calm <= 0
}

// follow brings the forecast up to date. If the latest calls show that the rate has changed, it forgets the earlier ones.
func (d *Demand) follow(v *View) {
	d.decay(v.Now)
	pace := 1.0
	if v.lends() {
		pace = min(max(v.length()/usualLength, 1), 100)
	}
	if d.pace, d.memory = float32(pace), float32(slowMemory*pace); v.Bucket {
		d.memory = float32(bucketMemory * pace)
		d.flow, d.lacks = float32(v.Held.Flow), min(d.lacks, float32(v.Held.Room))
	}
	span := pace * max(fastMemory*float64(1-fade(float64(d.age)/(fastMemory*pace))), leastFastAge)
	root, doubt := math.Sqrt(float64(d.fast)), changeZ*math.Sqrt(v.Cost*v.clumping())/2
	least, most := lowSlack*square(max(root-doubt, 0))/span, highSlack*square(root+doubt)/span
	if silence := float64(v.Now - d.runAt - ReportAfter); silence > 0 {
		most = min(most, silentClumps*v.clump()*v.Cost/silence)
		least = min(least, most)
	}
	if rate := d.rate(); rate < least || rate > most {
		if rate < least {
			d.age = min(d.age, float32(leastSlowAge*pace))
		}
		d.slow = float32(min(max(rate, least), most) * max(float64(d.age), leastSlowAge*pace))
	}
}

func square(x float64) float64 { return x * x }

// isSlow reports whether a window's shares move, and it is so slow that units can come between one call and the next.
func (d *Demand) isSlow(v *View) bool { return !v.Bucket && d.pace > 1 }

// rate returns that of the account's calls, in units a millisecond.
func (d *Demand) rate() float64 {
	return float64(d.slow) / max(float64(d.age), leastSlowAge*float64(max(d.pace, 1)))
}

// A region that has had few calls may yet have some, so these parts of the limit's rate are added to its own.
const (
	strayOfBucket = 0.023
	strayOfWindow = 0.007
)

func (v *View) strays() float64 {
	switch {
	case v.Bucket:
		return strayOfBucket * v.Whole.Flow
	case v.lends():
		return strayOfWindow * v.Whole.Flow / v.length()
	}
	return 0
}

const (
	goesOn      = 2.2  // the part of a clump that is yet to come, once a few calls have shown it
	surgeShows  = 2    // how quickly they show it
	surgeGoesOn = 1.2  // a window's calls beyond the usual foretell so many more
	longAhead   = 5000 // the milliseconds that a long window's units must last
	fewCalls    = 3    // together are no burst, for a slow window
	retryAfter  = 1000 // and after which a client that has been refused tries again
)

// describe says how the region stands.
func (d *Demand) describe(v *View) Ask {
	a := Ask{Rate: d.rate() + v.strays(), Held: v.Held, Cost: d.refusing(v.Now), Claim: d.claim(v)}
	if a.Cost > 0 && v.Bucket && d.refusedAt-d.starvedAt > AskEvery { // it is no clump, so the tenant may have moved here
		a.Rate = max(a.Rate, float64(d.fast)/(fastMemory*float64(d.pace)))
	}
	a.IsSteady = a.Cost > 0 || d.isSteady() || d.isSlow(v) && float64(d.run) <= fewCalls*v.Cost
	surge := max(float64(d.recent)-v.need(d.rate()*recentMemory, 0.75)-v.Cost, 0)
	if v.Bucket {
		has := max(min(v.Held.Room-float64(d.lacks), v.Pool+v.Floated.Room), v.Pool)
		a.Units = Need{has, min(surge*surgeShows, goesOn*v.clump()*v.Cost) + d.owed(v.Now)}
		return a
	}
	ahead := float64(v.Window.End - v.Now)
	if !v.lends() {
		ahead = min(ahead, longAhead)
	}
	owed := d.owed(v.Now)
	if ahead < retryAfter && float64(d.dearest) <= v.Cost && v.Now-d.heldAt > refusedMemory {
		owed = 0 // they will try again in a later window
	}
	unreported := a.Rate * float64(min(v.Now-v.Window.Start, ReportAfter)) * max(1-float64(d.lows)/float64(max(v.Seats, 1)), 0)
	a.Units = Need{v.Pool + v.AtGates, a.Rate*ahead + min(unreported, v.AtGates) + surgeGoesOn*surge + owed}
	return a
}

// Refuse notes that a hop has been refused, and returns for how long its gate should refuse such calls by itself.
// again is set if the call has been refused before. Of a flood of refusals, only one a millisecond is worth a review.
func (d *Demand) Refuse(now book.Time, cost float64, again bool) (dryFor book.Time, isNews bool) {
	d.decay(now)
	isNews = now != d.refusedAt || float32(cost) > d.dearest
	if now-d.refusedAt > refusedMemory {
		d.starvedAt, d.dearest = now, 0
	}
	if again {
		d.heldAt = now
	} else {
		d.refused += float32(cost)
	}
	d.refusedAt, d.dearest = now, max(d.dearest, float32(cost))
	return min((now-d.starvedAt)/4+10, UnitsComeIn), isNews
}

// refusing returns the cost of the dearest call that has just been refused, or zero.
func (d *Demand) refusing(now book.Time) float64 {
	if now-d.refusedAt > 2*AskEvery {
		return 0
	}
	return float64(d.dearest)
}

// owed returns the units that refused callers would take if they tried again.
func (d *Demand) owed(now book.Time) float64 { return 1.05 * max(float64(d.refused), d.refusing(now)) }

// isStarved reports whether calls have been refused for so long that the tenant is probably over its limit.
func (d *Demand) isStarved(now book.Time) bool {
	return now-d.refusedAt < refusedMemory && d.refusedAt-d.starvedAt > 1000
}
