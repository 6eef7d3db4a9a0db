// Package tuning chooses how many units move, and when. Package bank cuts every amount down to what is safe,
// so nothing here can let a limit be exceeded. It does no I/O. journal/decisions/bank-tuning.md has the figures.
package tuning

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

const (
	// Beat is how often a gate sends its reports, and so how long one that runs low waits to say so.
	Beat = 20 * time.Millisecond
	// MailEvery is how often banks write to each other. Each letter wakes two keepers and a gate.
	MailEvery book.Time = 20
	// ReportAfter is how long after a call its gate reports it, unless it runs low.
	ReportAfter book.Time = 1000
	// UnitsComeIn is about how long units take to come from other regions.
	UnitsComeIn book.Time = 250
	// FewRefusals is the most calls that may be refused in a second, for one to be held at a window's edge.
	FewRefusals = 8
)

// LowWater returns below how many units a gate asks for more, if it has just been given so many.
func LowWater(units float64) float32 { return float32(units / 3) }

// A View is an account as its region's bank sees it.
type View struct {
	Now              book.Time
	Bucket, Fleeting bool
	Window           book.Window // the present one; zero for a bucket
	Cost, Limit      float64
	Seats, Regions   int

	// A window's Flow is in units of a whole window, and a bucket's in units a millisecond.
	Whole, Base, Held book.Share
	// Float is what the gates are to divide, and Floated what they have of it after rounding. Usual is the usual float for Held.
	Float, Floated, Usual book.Share

	Pool    float64
	AtGates float64 // the most of a window that gates can have left
	Reserve float64
}

// A Report is what one gate has seen of an account in Span.
type Report struct {
	Used, Refused float64
	Span          book.Time
	// These are set only if the gate is low. Space is a bucket's empty room.
	Left, Space float64
}

// An Ask is one region's request to all the others.
type Ask struct {
	Rate         float64    // of its calls, in units a millisecond
	Held, Wanted book.Share // it wants so much more, from all of them together
	Units        float64    // and so many units now
	Cost         float64
	Urgent       bool
}

// An Offer is what one region gives another.
type Offer struct {
	book.Share
	Units float64
	Float book.Share // that suits what it keeps
}

// A Plan is what a bank should do about an account.
type Plan struct {
	ChangesFloat, Asks bool
	Float              book.Share
	Ask                Ask
	Draw               float64
}

// Demand is what a bank remembers of an account's calls. It holds no pointers, and its zero value is of an idle account.
type Demand struct {
	at         book.Time
	fast, slow float32 // rates, in units a millisecond
	surge      float32 // the rate that the latest gate to run low has suggested
	calmBelow  float32 // no review is needed while fast is under this
	refused    float32 // units, since the last ask

	askedAt, drewAt, recalledAt, refusedAt, starvedAt, reviewedAt book.Time
}

const (
	fastMemory = 2000
	slowMemory = 30_000
	askEvery   = 200
	drawEvery  = 1500
)

func (d *Demand) decay(now book.Time) {
	if elapsed := float32(now - d.at); elapsed > 0 {
		d.fast *= fade(elapsed / fastMemory)
		d.slow *= fade(elapsed / slowMemory)
		d.surge *= fade(elapsed / 500)
		d.at = now
	}
}

// fade is near enough to e to the −x.
func fade(x float32) float32 { return 1 / (1 + x*(1+x*(0.5+x/6))) }

// Observe takes in a report, or a hop if seats is zero. It reports whether the account should be reviewed.
func (d *Demand) Observe(now book.Time, r Report, seats int) bool {
	d.decay(now)
	units := float32(r.Used + r.Refused)
	d.fast += units / fastMemory
	d.slow += units / slowMemory
	d.refused += float32(r.Refused)
	if units >= 20 {
		d.surge = max(d.surge, units/float32(max(r.Span, 50))*float32(max(seats, 1)+1)/2)
	}
	return d.fast >= d.calmBelow || now-d.reviewedAt > 10_000
}

// Refuse notes that a hop has been refused, and returns for how long its gate should refuse such calls by itself.
func (d *Demand) Refuse(now book.Time, cost float64) (dryFor book.Time) {
	if now-d.refusedAt > 1500 {
		d.starvedAt = now
	}
	d.refusedAt, d.refused = now, d.refused+float32(cost)
	return min((now-d.starvedAt)/4+10, 250)
}

// Recalls reports whether a call that would be refused should wait for the gates' units.
func (d *Demand) Recalls(v *View) bool {
	if d.isStarved(v.Now) && (v.Bucket || v.Now-d.recalledAt < 250) {
		return false
	}
	d.recalledAt = v.Now
	return true
}

func (d *Demand) isStarved(now book.Time) bool {
	return now-d.refusedAt < 1500 && now-d.starvedAt > 1000
}

// Drew notes that the log has granted units.
func (d *Demand) Drew() { d.drewAt = 0 }

// Received notes that a gift has come.
func (d *Demand) Received() {}

func (d *Demand) rate() float64 { return float64(max(d.fast, d.slow, d.surge)) }

// need returns how many units calls at a rate take in a time, with z standard deviations to spare.
func need(v *View, rate float64, ms book.Time, z float64) float64 {
	mean := rate * float64(ms)
	return mean + z*math.Sqrt(mean*v.Cost)
}

// TopUp returns how many units to sell a gate that is low.
func (d *Demand) TopUp(v *View, r Report) float64 {
	seats := float64(max(v.Seats, 1))
	rate := max(d.rate()/seats, (r.Used+r.Refused)/float64(max(r.Span, 200)))
	switch {
	case v.Bucket:
		return min(r.Space, v.Pool/2)
	case v.Fleeting:
		return min(need(v, rate, v.Window.End-v.Now, 2)-r.Left, v.Pool/seats)
	}
	return min(max(need(v, rate, min(8000, v.Window.End-v.Now), 2), 8*v.Cost, v.Usual.Flow/seats)-r.Left, v.Pool/(seats+1))
}

// wants returns the share that calls at a rate need.
func wants(v *View, rate float64) book.Share {
	if v.Bucket {
		flow := 1.3 * rate
		return book.Share{Flow: flow, Room: min(flow/v.Whole.Flow*v.Whole.Room, v.Whole.Room/2)}
	}
	return book.Share{Flow: need(v, 1.1*rate, v.Window.End-v.Window.Start, 3)}
}

// Review says what to do about an account. lacks is the cost of a call that has just been refused, or zero.
func (d *Demand) Review(v *View, lacks float64) (p Plan) {
	d.decay(v.Now)
	d.reviewedAt = v.Now
	rate := d.rate()
	far := func(a, b float64) bool { return math.Abs(a-b) > max(a, b)/5 }
	if p.Float = v.Usual; v.Bucket && d.isStarved(v.Now) {
		p.Float.Flow = v.Held.Flow
	}
	p.ChangesFloat = v.Now-d.recalledAt > 1000 && (far(v.Float.Flow, p.Float.Flow) || far(v.Float.Room, p.Float.Room))

	left := v.Pool + v.AtGates
	if !v.Bucket {
		ahead := min(v.Window.End-v.Now, 4000)
		if p.Ask.Units = need(v, rate, ahead, 1) + lacks - left; lacks > 0 {
			p.Ask.Units = max(p.Ask.Units, float64(d.refused), lacks)
		}
		if floor := min(v.Base.Flow/2, 100*v.Cost); v.Reserve > 0 && (p.Ask.Units > 0 || left < floor) {
			if v.Now-d.drewAt > drawEvery {
				d.drewAt, p.Draw = v.Now, min(max(need(v, rate, min(v.Window.End-v.Now, 20_000), 1), v.Base.Flow, p.Ask.Units), v.Reserve)
			}
			if lacks == 0 {
				p.Ask.Units = 0
			}
		}
		if v.Window.End-v.Now < UnitsComeIn/2 {
			p.Ask.Units = 0
		}
	}
	if v.Bucket || v.Fleeting {
		wanted := wants(v, rate)
		if v.Bucket && lacks > 0 {
			wanted.Room = max(wanted.Room, v.Held.Room+max(lacks, float64(d.refused)))
			p.Ask.Units = lacks + float64(d.refused)
		}
		p.Ask.Wanted = book.Share{Flow: max(wanted.Flow-v.Held.Flow, 0), Room: max(wanted.Room-v.Held.Room, 0)}
		if v.Bucket {
			d.calmBelow = float32(v.Held.Flow / 1.4)
		} else {
			d.calmBelow = float32(v.Held.Flow / 3 / float64(v.Window.End-v.Window.Start))
		}
	} else {
		d.calmBelow = float32(left / 40_000)
	}
	p.Ask.Units = max(p.Ask.Units, 0)
	pause := book.Time(askEvery)
	if d.isStarved(v.Now) || lacks == 0 {
		pause *= 3
	}
	if p.Asks = v.Regions > 1 && v.Now-d.askedAt > pause && (p.Ask.Units > 0 || p.Ask.Wanted != book.Share{}); p.Asks {
		d.askedAt, d.refused = v.Now, 0
		p.Ask.Rate, p.Ask.Held, p.Ask.Cost, p.Ask.Urgent = rate, v.Held, max(lacks, v.Cost), lacks > 0
	}
	return p
}

// Give returns what to give a region that asks.
func (d *Demand) Give(v *View, a *Ask) (o Offer) {
	d.decay(v.Now)
	rate, givers := d.rate(), float64(max(v.Regions-1, 1))
	// part is what to give of some units, if the asker wants so many from all, and this region would keep so many.
	part := func(has, keeps, wanted, whole float64) float64 {
		return max(min(has-keeps, wanted*min(1.5*has/max(whole, has, 1e-9), 1)), 0)
	}
	fair := rate / max(rate+a.Rate*1.2, 1e-9)
	if v.Bucket || v.Fleeting {
		keeps := wants(v, rate)
		if keeps.Flow = min(keeps.Flow, fair*v.Whole.Flow*2); v.Bucket {
			keeps = book.Share{Flow: max(keeps.Flow, v.Whole.Flow/50), Room: max(keeps.Room, min(12*v.Cost, v.Whole.Room/8))}
		} else {
			keeps.Flow = max(keeps.Flow, min(3*v.Cost, v.Whole.Flow/12), v.Whole.Flow/50)
		}
		o.Flow = part(v.Held.Flow, keeps.Flow, a.Wanted.Flow, v.Whole.Flow-a.Held.Flow)
		o.Room = part(v.Held.Room, keeps.Room, a.Wanted.Room, v.Whole.Room-a.Held.Room)
		if !v.Bucket {
			o.Flow = math.Round(o.Flow/v.Cost) * v.Cost
		}
	}
	if v.Bucket {
		o.Units = o.Room * min((v.Pool+v.Floated.Room)/max(v.Held.Room, 1e-9), 1)
	} else {
		has := v.Pool + v.AtGates
		keeps := min(need(v, rate, min(v.Window.End-v.Now, 4000), 2), fair*(has+a.Units))
		if !a.Urgent {
			keeps = max(keeps, min(has/2, 2*v.Cost))
		}
		o.Units = max(min(has-math.Floor(keeps), math.Ceil(2*a.Units/givers)), 0)
	}
	if v.Held.Flow > 0 {
		o.Float.Flow = v.Usual.Flow * (1 - o.Flow/v.Held.Flow)
	}
	if v.Held.Room > 0 {
		o.Float.Room = v.Usual.Room * (1 - o.Room/v.Held.Room)
	}
	return o
}
