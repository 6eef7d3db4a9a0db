package tuning

import (
	"cmp"
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// An Ask is how one region stands, for others to judge.
type Ask struct {
	Rate  float64 // of its calls, in units a millisecond
	Held  book.Share
	Units Need    // of the open window, or in a bucket
	Cost  float64 // of the dearest call that it has just refused, or else zero
	// IsSteady is set if it is refusing calls, or they have gone on for longer than one burst would.
	IsSteady bool
	IsSole   bool // only one region has been asked
	// A hunch saves a refusal about once in thirty, and costs two banks as much as five hops. So one that is strained neither sends nor answers it.
	IsHunch bool
	Claim
}

// IsUrgent reports whether an ask is of a busy account. A bank that is behind weighs those first, since each would flood its region with hops.
func (a *Ask) IsUrgent() bool {
	const busy = 0.03 // units a millisecond
	return a.Rate > busy || a.Size > 0 && a.Rate > busy/3
}

// An Offer is what one region gives another.
type Offer struct {
	book.Share
	Units float64
	Float book.Share // that suits what it keeps
	Again bool       // as in a Plan
}

type dealings struct {
	price       float32 // as of the last ask
	busiestRate float32
	busiest     Regions // of those that have asked
	borrowers   Regions // that have been given room for a moment
	wasShort    bool    // of units, at the last ask
	wasRefusing bool
	// The region asks for no share until reclaimAt, and then for what it has just given.
	askedAt, reclaimAt, drewAt book.Time
}

// A region asks when one more unit would be worth this much, and is given until it is worth only this much more than to the giver.
const (
	askShare  = 0.02 // of a window
	gainShare = 0.0025
	askUnits  = 0.4 // of the open window
	gainUnits = 0.015
	askFlow   = 0.3
	gainFlow  = 0.0075
	askRoom   = 0.06
	askLevel  = 0.12 // of a bucket
	gainRoom  = 0.012

	// Windows of a second come so often, and are so soon over, that an ask must be worth more.
	askShareOfSecond, askUnitsOfSecond = 0.05, 0.6
)

const (
	// margin is how many times as much a unit must be worth to the asker, so that two regions do not pass it to and fro.
	margin = 1.04
	// marginDry lets a refused call count for more than one that an idle region forecasts, so that one region can spend a whole window.
	marginDry = 0.9
)

const (
	reclaimAfter = 600 // a clump is over by then
	sooner       = 35  // after an ask for a share, one for units may follow so soon
	priceRise    = 0.8 // an ask for a share is repeated only when the price is so much of the last one above 1
	priceHigh    = 2.5 // or when it was above this, and brought something
	dryGivers    = 0.5 // the part of the givers that a bucket which is refusing calls counts on
	roams        = 0.8 // the part of its base that a region keeps from one burst elsewhere, since the next may come to it
)

// price returns what more of a share would be worth, as a multiple of the least that is worth an ask.
func (v *View) price(a *Ask) float64 {
	switch {
	case v.Bucket:
		return max(v.flowWorth(a, 0)/askFlow, v.roomWorth(a, 0)/askRoom)
	case v.lends():
		return v.flowWorth(a, 0) / max(askShare, askShareOfSecond*1000/v.length())
	}
	return 0
}

// isPressing reports whether the region's calls outrun its share, or are likely to find it empty.
func (v *View) isPressing(a *Ask) bool {
	flow := a.Held.Flow
	if !v.Bucket {
		flow /= v.length()
	}
	const nearlyAll, likely = 0.9, 0.3
	return a.Rate-v.strays() > nearlyAll*flow || v.odds(a.Units, 0) > likely
}

// isShort reports whether the region should ask others for units.
func (d *Demand) isShort(v *View, a *Ask) bool {
	switch isLogAnswering := d.drewAt == 0 || v.Now-d.drewAt < 3*AskEvery; {
	case v.Bucket:
		return a.Cost > 0 || v.odds(a.Units, 0) > askLevel
	case v.Reserve > a.Cost && isLogAnswering:
		return false
	}
	return a.Cost > 0 || v.odds(a.Units, 0) > max(askUnits, askUnitsOfSecond*1000/v.length())
}

// asks returns whom to ask now, or whether to look again soon.
func (d *Demand) asks(v *View, a *Ask) (whom Regions, later bool) {
	price, claims, isShort := 0.0, false, d.isShort(v, a)
	if v.Now >= d.reclaimAt {
		price, claims = v.price(a), d.claims(v, a)
	}
	pause := float64(AskEvery)
	if isShort && !d.wasShort {
		pause = sooner
	}
	if a.Cost > 0 && !d.wasRefusing && !v.Bucket && !v.Fleeting {
		pause = 0 // only such an ask finds out that the window is spent
	}
	wants := isShort || claims || price > 1+priceRise*float64(d.price)
	a.IsHunch = wants && !claims && a.Cost == 0 && !a.IsUrgent() && v.lends() && !v.isPressing(a)
	if !wants || float64(v.Now-d.askedAt) < pause || a.IsHunch && v.IsStrained {
		return 0, wants && (claims || a.Cost > 0) && !d.isStarved(v.Now)
	}
	if d.askedAt, d.price, d.wasShort, d.wasRefusing = v.Now, float32(price), isShort, a.Cost > 0; claims {
		d.claimedAt, d.claimsInVain = v.Now, min(d.claimsInVain+1, 6)
	}
	switch whom = everybody; {
	case claims || a.Cost > 0:
	case d.borrowers != 0 && !isShort:
		whom, d.borrowers = d.borrowers, 0
	case float64(d.busiestRate) > 2*a.Rate:
		whom = d.busiest
	}
	a.IsSole = whom&(whom-1) == 0
	return whom, false
}

// Received notes that a gift has come.
func (d *Demand) Received() {
	if float64(d.price) > priceHigh {
		d.price = 0
	}
}

// Give returns what to give a region that asks.
func (d *Demand) Give(v *View, from int, a *Ask) (o Offer) {
	d.follow(v)
	if d.busiest == 1<<from || a.Rate > float64(d.busiestRate) {
		d.busiest, d.busiestRate = 1<<from, float32(a.Rate)
	}
	own := d.describe(v)
	if v.lends() {
		o.Flow = v.spareFlow(&own, a)
	}
	if !v.Bucket {
		o.Units = v.spareUnits(&own, a, v.Now-d.runAt > 2*ReportAfter)
	} else if o.Room = v.spareRoom(&own, a); o.Room > 0 && v.odds(a.Units, 0) > askLevel/2 {
		o.Again, d.reclaimAt, d.price, d.borrowers = true, v.Now+reclaimAfter, 0, d.borrowers|1<<from
	}
	if !a.IsSteady {
		o.Flow, o.Room = min(o.Flow, max(v.Held.Flow-roams*v.Base.Flow, 0)), min(o.Room, max(v.Held.Room-roams*v.Base.Room, 0))
		o.Units = min(o.Units, max(own.Units.Has-roams*v.Base.Flow, 0))
	}
	d.defend(v, &own, a, &o)
	if d.yield(v, &own, a, &o); v.Bucket {
		o.Room = d.giveWay(v, from, &own, a, o.Room)
		o.Units = o.Room
	} else {
		o.Units = d.giveWay(v, from, &own, a, o.Units)
	}
	o.Again = o.Again || o.Units > 0 && (v.Reserve > 0 || d.isSlow(v)) // to draw as much, or to ask for what others can spare
	if v.Held.Flow > 0 {
		o.Float.Flow = v.Usual.Flow * (1 - o.Flow/v.Held.Flow)
	}
	if v.Held.Room > 0 {
		o.Float.Room = v.Usual.Room * (1 - o.Room/v.Held.Room)
	}
	o.Float = v.worthFloating(o.Float)
	return o
}

// giveWay corrects an offer of units, if this region is gathering them for a dear call and the asker is refusing calls too.
// A bargain would leave both with a part of a call for ever. So the one that lacks less goes first, or else the earlier region.
func (d *Demand) giveWay(v *View, from int, own, a *Ask, units float64) float64 {
	cost, lacks := float64(d.dearest), a.Cost-a.Units.Has
	switch {
	case cost <= v.Cost || v.Now-d.refusedAt > refusedMemory:
		return units
	case a.Cost > 0 && cmp.Or(cmp.Compare(math.Round(lacks), math.Round(cost-own.Units.Has)), from-v.Region) < 0:
		return max(units, min(math.Ceil(lacks), own.Units.Has))
	}
	return min(units, max(own.Units.Has-cost, 0))
}

// givers returns how many regions like this one would have all of something that the asker lacks.
func (v *View) givers(a *Ask, held, theirs, whole float64) float64 {
	others := float64(max(v.Regions-1, 1))
	switch {
	case a.IsSole:
		return 1
	case v.lends():
		return min(max((whole-theirs)/max(held, 1e-15), 1), 3*others)
	}
	return others
}

func (v *View) spareFlow(own, a *Ask) float64 {
	b := bargain{v.Held.Flow, v.flowGrain(), v.givers(a, v.Held.Flow, a.Held.Flow, v.Whole.Flow), margin, gainShare}
	if v.Bucket {
		b.gain = gainFlow
	}
	return b.strike(func(more float64) float64 { return v.flowWorth(own, more) }, func(more float64) float64 { return v.flowWorth(a, more) })
}

// spareRoom weighs a bucket's room together with the units in it, since those cannot move alone.
func (v *View) spareRoom(own, a *Ask) float64 {
	b := bargain{v.Held.Room, v.roomGrain(), v.givers(a, v.Held.Room, a.Held.Room, v.Whole.Room), margin, gainRoom}
	if a.Cost > 0 {
		b.givers = max(b.givers*dryGivers, 1) // held calls have time for few asks
	}
	worth := func(a *Ask, more float64) float64 { return v.roomWorth(a, more) + v.odds(a.Units, more) }
	return b.strike(func(more float64) float64 { return worth(own, more) }, func(more float64) float64 { return worth(a, more) })
}

func (v *View) spareUnits(own, a *Ask, isIdle bool) float64 {
	b := bargain{own.Units.Has, v.Cost, v.givers(a, v.Held.Flow, a.Held.Flow, v.Whole.Flow), margin, gainUnits}
	if b.has < b.grain {
		b.grain = 1
	}
	if a.Cost > 0 && isIdle {
		b.margin = marginDry
	}
	return b.strike(func(more float64) float64 { return v.odds(own.Units, more) }, func(more float64) float64 { return v.odds(a.Units, more) })
}

// draw returns what to draw from a window's reserve. A region that dies forfeits it, so it goes by what calls have taken, and no forecast.
func (d *Demand) draw(v *View, has float64) float64 {
	const repeatAfter = 1500 // a proposal may be lost
	floor := max(v.Base.Flow/2, min(0.85*v.Base.Flow, usualCalls*v.Cost), float64(d.slow)/2, float64(d.fast), d.owed(v.Now))
	has = min(has, 4*v.Pool) // what gates seem to have includes all that dead ones had
	if has >= floor || v.Now-d.drewAt < repeatAfter {
		return 0
	}
	d.drewAt = v.Now
	return min(max(v.Base.Flow, floor-has, 20*v.Cost), v.Reserve)
}

// Drew notes that the log has granted units.
func (d *Demand) Drew() { d.drewAt = 0 }
