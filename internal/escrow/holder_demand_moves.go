package escrow

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// When a holder draws from the reserve, and when it returns.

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
	// tooLate is the seconds left of a window in which a draw would not be back.
	tooLate = 0.3
)

// ahead is how many seconds of calls are still to be charged to the window.
func (p position) ahead(now clock.Instant) float64 {
	length := float64(p.account.seconds)
	return max(0, min(length, length+float64(p.start*1e9-now.Wall)/1e9)+edges)
}

func (p position) begun(now clock.Instant) bool { return p.start*1e9 <= now.Wall }

// rate is the demand of all the holder's gates, in units a second.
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
	retrying := a.brief() && !p.begun(now) && recently(b.refusedAt, now, retryWithin) // after a refusal in an earlier window
	if retrying || recently(p.refusedAt, now, retryWithin) {
		o.least = a.cost
	}
	out := recently(p.refusedAt, now, refusingFor) && p.left() < a.cost
	dire := o.onHand < demand(o.rate, min(direBelow, o.ahead), 0, a.cost) // it will be out before a draw is back
	noneForRetry := retrying && o.onHand < a.cost && o.floor == 0
	o.refusing = out || dire || noneForRetry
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
	case o.pressure.refusing && o.account.brief() && o.floor > 0:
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
	if o.window.barred() && !o.allSpent {
		return whole(min(o.left()-min(o.floor, whole(o.account.limit/16, cost)), o.pressure.units+cost-1), cost)
	}
	return whole(min(o.onHand-o.keep(), o.pressure.units+cost-1), cost)
}

// gather recalls slices, and reports whether there is a reason to. Several gates give up all that
// they can, so that it goes to whichever needs it. A sole gate gives up only what the region would.
func (h *Holder) gather(o *outlook, surplus int64, now clock.Instant) bool {
	switch all := o.window.barred() || o.allSpent; {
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

// shortfall is what the region would like to draw, and whether it is low enough to ask.
func (o *outlook) shortfall() (units int64, low bool) {
	cost := o.account.cost
	if o.account.brief() {
		return o.briefShortfall()
	}
	cushion := o.cushion()
	units = wholeUp(max(o.demand(drawUpTo, 3), cushion)-o.onHand, cost)
	if o.refusing {
		return max(units, cost), true
	}
	return units, o.onHand < o.demand(drawBelow, 1.5) || o.onHand < cushion/3+min(cushion, 1)
}

// cushion is what a region in use keeps in hand against a burst: a floor, while the reserve can afford it.
func (o *outlook) cushion() int64 {
	cost := o.account.cost
	if o.account.seconds <= shortWindow || o.out == 0 || o.onHand >= o.demand(math.Inf(1), 3)+2*cost {
		return 0
	}
	return whole(min(max(o.floor, 2*cost), o.window.reserve/2), cost)
}

// briefShortfall is more sparing, since a move is dear for what little of the window it serves.
func (o *outlook) briefShortfall() (units int64, low bool) {
	ample := wholeUp(o.demand(drawUpTo, 4)-o.onHand, o.account.cost)
	if o.ahead > float64(o.account.seconds) && o.window.reserve >= ample {
		// It was frozen without our standing share, as after a takeover. There is plenty, and still time.
		return ample, o.onHand < o.demand(drawUpTo, 2)
	}
	return wholeUp(o.demand(drawUpTo, 1.5)-o.onHand, o.account.cost), o.onHand < o.demand(drawBelow, 0.5)
}

// draw is the shortfall, if it is time to ask for it.
func (h *Holder) draw(o *outlook) int64 {
	if units, low := o.shortfall(); low && units > 0 && !h.futile(o, units) {
		return units
	}
	return 0
}

// plan returns the move to make in a window, or else whether to look again even if nothing happens.
func (h *Holder) plan(b *book, p position, now clock.Instant) (_ *nodev1.Move, watch bool) {
	o := h.outlook(b, p, now)
	surplus := o.surplus()
	gathering := h.gather(&o, surplus, now)
	if surplus = p.afford(surplus); o.worthReturning(surplus) {
		return p.giveUp(surplus), false
	}
	if move := h.redraw(&o); move != nil {
		return move, false
	}
	// Once every region has said that it is out, all know that the window is spent.
	unmet := p.share.unmet()
	if o.pressure.drawing && p.left()+p.sliced() < p.account.cost && p.share.spent < p.spent() && o.ahead > 1 {
		return p.move(unmet, p.share.refusing), false
	}
	inUse := !o.allSpent && (o.rate > 0 || o.least > 0)
	contested := unmet > 0 || o.pressure.units > 0 && p.left() > 0
	return nil, gathering || inUse && contested
}

func (o *outlook) worthReturning(units int64) bool {
	return units > 0 && (units >= min(o.pressure.units, o.left()/8) || o.window.barred())
}

// redraw returns a move if the draw that the share has in line, if any, is far from what it now needs.
func (h *Holder) redraw(o *outlook) *nodev1.Move {
	if o.allSpent || o.ahead < tooLate {
		return nil
	}
	shortfall, _ := o.shortfall()
	unmet := o.share.unmet()
	tooLittle := unmet < (shortfall+1)/2 || o.refusing && !o.share.refusing
	needless := shortfall == 0 && (unmet > 2*o.account.cost || unmet > 0 && o.share.refusing)
	switch {
	case tooLittle && h.draw(o) > 0:
		return o.move(shortfall, o.refusing)
	case needless:
		return o.move(0, false)
	}
	return nil
}

// futile reports whether a draw in a brief window would only trade one refusal for another: because
// it is for a single call, or because the tenant is over its limit, and the region has its fair part.
func (h *Holder) futile(o *outlook, draw int64) bool {
	a := o.account
	if !a.brief() {
		return false
	}
	if o.floor > 0 && o.share.holds() > 0 && draw < 2*a.cost {
		return true
	}
	calls, claimed, mine := float64(a.limit/a.cost), 0.0, h.claimed(a)
	for _, s := range h.ledger.roster().seats {
		claimed += a.demandOf(s.home)
	}
	asClaimed := math.Sqrt(o.rate*float64(a.seconds)/float64(a.cost)) < 1.1*math.Sqrt(mine)+0.5
	over := claimed > calls && (o.floor > 0 || claimed > calls+1.5) // on an undivided limit, a caller and its retry are not
	fair := float64(o.share.holds()/a.cost) > 0.75*mine*calls/claimed-1.5
	return over && fair && asClaimed && o.window.reserve < a.cost
}
