package escrow

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// This file is the holder's judgement of when to draw and when to return. Nothing in it bears on the
// bound. journal/dividing-a-limit.md has the measurements behind the numbers.

// Seconds of a region's own demand.
const (
	drawBelow   = 1.5 // long enough for a draw that has to wait for other regions' returns
	drawUpTo    = 4.0
	keepIfAsked = 2.0 // above drawBelow, or units would go back and forth
	direBelow   = 1.0 // a region this low counts as refusing
	keepIfDire  = 1.0 // when another region is refusing
)

const (
	// retryWithin is how long a unit is kept for a caller who was told to try again.
	retryWithin = 2500 * time.Millisecond
	// trustFor is how long a gate is taken to spend as it said it would, while others are waiting.
	trustFor = time.Second
	// refusingFor is how long one refusal shows that a region is out.
	refusingFor = time.Second
	// shortWindow is the longest, in seconds, in which a floor may be gone before a draw can arrive.
	// Only such windows have standing shares.
	shortWindow = 10
	// briefWindow is the longest in which a retry is likely to fall in another window.
	briefWindow = 2
	// fewCalls is how many are not worth a move in a brief window.
	fewCalls = 8
	// negligible is the calls in a window that are not worth a claim.
	negligible = 0.02
	// longWindow is the longest that may lose a tenth of its limit to a dead region.
	longWindow = 120
	// tooLate is the seconds left of a window in which a draw would not be back.
	tooLate = 0.3
	// edges is what charging both windows at each edge adds to a window's demand, in seconds.
	edges = 0.05
)

// demand is the units that a rate will want over some seconds, with a margin of so many standard
// deviations for calls that come at random.
func demand(rate, seconds, deviations float64, cost int64) int64 {
	mean := rate * seconds
	return whole(units(mean+deviations*math.Sqrt(mean*float64(cost))), cost)
}

// ahead is how many seconds of calls are still to be charged to the window.
func (p position) ahead(now clock.Instant) float64 {
	length := float64(p.account.seconds)
	return max(0, min(length, length+float64(p.start*1e9-now.Wall)/1e9)+edges)
}

func (b *book) rate(now clock.Instant) (rate float64) {
	for _, f := range b.flows {
		if now.Mono < f.until && !f.gate.gone {
			rate += f.rate
		}
	}
	return rate
}

// onHand estimates what the region has, counting what its gates have not got through yet.
func (p position) onHand(now clock.Instant) int64 {
	n := p.left()
	for _, l := range p.loans {
		if !l.gate.gone {
			n += max(0, l.units-l.need-units(l.rate*(now.Mono-l.from).Seconds()))
		}
	}
	return n
}

// pressure is what others are waiting for in a window.
type pressure struct {
	units             int64 // unmet draws, and debt
	drawing, refusing bool
}

func (h *Holder) pressure(w *window) pressure {
	p := pressure{units: -w.reserve}
	if !w.short {
		return p
	}
	for _, s := range w.shares {
		if s.run != h.run && s.unmet() > 0 && h.ledger.alive(s.run) {
			p = pressure{p.units + s.unmet(), true, p.refusing || s.refusing}
		}
	}
	return p
}

// An outlook is what a holder expects of one window.
type outlook struct {
	position
	pressure     pressure
	rate, ahead  float64
	floor, least int64 // least is one call if a caller may be about to retry
	onHand       int64
	refusing     bool
	allSpent     bool
}

func (h *Holder) outlook(b *book, p position, now clock.Instant) outlook {
	a := p.account
	o := outlook{
		position: p, pressure: h.pressure(p.window), rate: b.rate(now), ahead: p.ahead(now), floor: h.floor(a),
		onHand: p.onHand(now), allSpent: h.remaining(p) < a.cost,
	}
	// A region that will be out before a draw can come back is as good as refusing.
	o.refusing = recently(p.refusedAt, now, refusingFor) && p.left() < a.cost ||
		o.onHand < demand(o.rate, min(direBelow, o.ahead), 0, a.cost)
	retrying := a.seconds <= briefWindow && recently(b.refusedAt, now, retryWithin) && p.start*1e9 > now.Wall
	if retrying || recently(p.refusedAt, now, retryWithin) {
		o.least = a.cost
	}
	o.refusing = o.refusing || retrying && o.onHand < a.cost && o.floor == 0
	return o
}

func (o *outlook) demand(seconds, deviations float64) int64 {
	return max(o.least, demand(o.rate, min(seconds, o.ahead), deviations, o.account.cost))
}

// keep is what not to return. The last few units stay unless another region is actually refusing.
func (o *outlook) keep() int64 {
	cost := o.account.cost
	switch {
	case o.allSpent && o.window.reserve < 0:
		return 0
	case o.pressure.refusing && o.account.seconds <= briefWindow && o.floor > 0:
		return o.demand(keepIfAsked, 0.5) + cost
	case o.pressure.refusing:
		return o.demand(keepIfDire, 1)
	case o.pressure.drawing:
		return max(o.demand(keepIfAsked, 2), min(o.floor, 2*cost))
	}
	return max(o.demand(keepIfAsked, 2), o.floor)
}

// surplus is what to return, if it is at the keeper.
func (o *outlook) surplus() int64 {
	cost := o.account.cost
	if o.pressure.units <= 0 {
		return 0
	}
	if o.barred() && !o.allSpent {
		return whole(min(o.left()-min(o.floor, whole(o.account.limit/16, cost)), o.pressure.units+cost-1), cost)
	}
	return whole(min(o.onHand-o.keep(), o.pressure.units+cost-1), cost)
}

// gather recalls slices, and reports whether there is a reason to. Several gates give up all that
// they can, so that it goes to whichever needs it. A sole gate gives up only what the region would.
func (h *Holder) gather(o *outlook, surplus int64, now clock.Instant) bool {
	switch all := o.barred() || o.allSpent; {
	case o.sliced() == 0 || o.pressure.units <= 0 && !o.refusing:
		return false
	case all || !h.sole():
		o.recall(0, all, now)
	case o.pressure.units <= 0:
		return false
	case surplus > o.left():
		o.recall(o.onHand-surplus, false, now)
	case slices.ContainsFunc(o.loans, func(l loan) bool { return now.Mono-l.from > trustFor }):
		o.recall(maxUnits, false, now)
	}
	return true
}

func (o *outlook) barred() bool { return o.window.strict && o.window.reserve < 0 }

// shortfall is what the region would like to draw, and whether it is low enough to ask. While the
// reserve can afford it, a region in use keeps a floor in hand against a burst.
func (o *outlook) shortfall() (units int64, low bool) {
	cost := o.account.cost
	var cushion int64
	if o.out > 0 && o.onHand < o.demand(math.Inf(1), 3)+2*cost && o.account.seconds > shortWindow {
		cushion = whole(min(max(o.floor, 2*cost), o.window.reserve/2), cost)
	}
	units = whole(max(o.demand(drawUpTo, 3), cushion)-o.onHand+cost-1, cost)
	if o.refusing {
		units = max(units, cost)
	}
	ample := whole(o.demand(drawUpTo, 4)-o.onHand+cost-1, cost)
	if o.account.seconds <= briefWindow && o.ahead > float64(o.account.seconds) && o.window.reserve >= ample {
		// It was frozen without our standing share, as after a takeover. There is plenty, and still time.
		return ample, o.onHand < o.demand(drawUpTo, 2)
	}
	if o.account.seconds <= briefWindow { // a move is dear, for what little of the window it serves
		return whole(o.demand(drawUpTo, 1.5)-o.onHand+cost-1, cost), o.onHand < o.demand(drawBelow, 0.5)
	}
	return units, o.refusing || o.onHand < o.demand(drawBelow, 1.5) || o.onHand < cushion/3+min(cushion, 1)
}

// draw is the shortfall, if it is time to ask for it.
func (h *Holder) draw(o *outlook) int64 {
	if units, low := o.shortfall(); low && units > 0 && !h.futile(o, units) {
		return units
	}
	return 0
}

// routine reports whether a window that a gate has just asked about gives no cause for a review.
// It is far cheaper to see that now, while the account is in the cache.
func (h *Holder) routine(b *book, p position, now clock.Instant) bool {
	o := h.outlook(b, p, now)
	if h.draw(&o) > 0 || o.pressure.units > 0 || o.refusing && o.sliced() > 0 && !h.sole() || o.least > 0 || p.share.unmet() > 0 {
		return false
	}
	// A brief window that needed a move says that those frozen after it will too.
	_, claim := h.standing(b, p.account, now)
	return p.account.seconds > shortWindow || p.seq == 0 && !claim
}

// plan returns the move to make in a window, or else whether to look again even if nothing happens.
func (h *Holder) plan(b *book, p position, now clock.Instant) (_ *nodev1.Move, watch bool) {
	o := h.outlook(b, p, now)
	unmet, cost := p.share.unmet(), p.account.cost
	surplus := o.surplus()
	watch = h.gather(&o, surplus, now)
	if surplus = whole(min(surplus, p.left()), cost); surplus > 0 && (surplus >= min(o.pressure.units, p.left()/8) || o.barred()) {
		p.returned += surplus
		return p.move(0, false), false
	}
	watch = watch || !o.allSpent && (o.rate > 0 || o.least > 0) && (unmet > 0 || o.pressure.units > 0 && p.left() > 0)
	shortfall, _ := o.shortfall()
	switch {
	case o.allSpent || o.ahead < tooLate:
	case h.draw(&o) > 0 && (unmet < (shortfall+1)/2 || o.refusing && !p.share.refusing):
		return p.move(shortfall, o.refusing), false
	case shortfall == 0 && (unmet > 2*cost || unmet > 0 && p.share.refusing):
		return p.move(0, false), false
	}
	// Once every region has said that it is out, all know that the window is spent.
	if o.pressure.drawing && p.left()+p.sliced() < cost && p.share.spent < p.spent() && o.ahead > 1 {
		return p.move(unmet, p.share.refusing), false
	}
	return nil, watch
}

func (p position) move(draw int64, refusing bool) *nodev1.Move {
	m := &nodev1.Move{
		Account: string(p.account.id), Start: p.start, Returned: p.returned,
		Spent: p.spent(), Sliced: p.sliced(), Refused: p.refused,
	}
	if draw > 0 {
		m.Target, m.Refusing = p.share.granted+draw, refusing
	}
	return m
}
