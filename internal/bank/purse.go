package bank

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A purse is what one gate may spend without asking. Nobody else needs anything in it: if the gate dies, that much is lost.
// This file charges calls. teller.go talks to the bank.
type purse struct {
	mu sync.Mutex // guards the rest, and the book for those who do not hold the node's lock

	book        *book.Book
	tolerance   book.Time
	horizon     book.Time // the book's
	suddenUntil book.Time // likewise
	leaseEnds   book.Time // of the last span
	latest      book.Time // the gate has used no time after this, but for the tolerance
	// generation rises when something changes that any cell may have noted. It is never zero.
	generation uint32
	isShut     bool // the gate is stopping, and has begun to give its units back

	cells    sparse[cell]
	asides   sparse[aside]
	refusals sparse[refusals]
	shown    sparse[shown] // settling.go
	used     queue[use]    // the cells that have something to report, in order
	lasting  queue[use]    // likewise, those of lasting windows that are in no hurry
	seldom   queue[use]    // and those of a large region's buckets
	low      []uint32      // those that want a top-up
	fetches  []prefetch.Address

	permitted // chits.go
	rebuffs   paged[rebuff]

	region int
	line   book.Line // whose floats and leases these are
	spans  []span    // in order
}

// A cell is a gate's part of one account, in two cache lines.
type cell struct {
	// What the cell has noted of the book and the leases is good while generation is the purse's, and before until.
	generation uint32
	period     book.Period
	until      book.Time

	// Of a window: the latest that has been opened, and the one before. A bucket has only the latest, whose end is the time of its level.
	earlier, latest lot
	tap             book.Share // of a bucket; a window keeps its routine here (routine.go)
	taken           float64    // from a bucket, ever

	low           float32 // below this it asks for a top-up; zero if it has asked
	flow, burst   float32 // of the whole bucket, for what callers are told
	used, refused float32 // since the last report
	inLot         uint32  // how much of used was of the latest window
	seconds       uint32  // the length of the latest window
	since         uint32  // the low bits of when used began

	bucket, frozen, dry, isUsed, isLow, isRaised bool
	hasAdvance                                   bool // the latest window opened while its regime was in doubt
	hasHolds                                     bool // some of used can be settled
}

// A use is a cell's place in the queue for reports. It keeps its own time, since a cell that runs low reports out of turn.
type use struct{ account, since uint32 }

// A lot is a gate's part of one window.
type lot struct {
	level         // asOf is the window's end, and zero if there is no such window
	spent float64 // so much is known to be gone in all regions; for a bucket, that less the refill since
}

// An aside is the part of a cell that calls seldom need.
type aside struct {
	created uint64
	float   float
	// A cell that is dry refuses calls of dryCost or more by itself, until dryUntil.
	dryUntil book.Time
	dryCost  float64
	advance  float64 // what the latest window opened with
	gone     int64   // of a window that is raised: book.Gone, and what the gate has paid since
	// So many calls have been refused since refusedFrom, which is within the last second.
	refusedFrom book.Time
	refusals    int
	spaceAt     book.Time // when it last asked to be topped up
}

// countRefusal returns how many calls have just been refused. One that has been held counts once.
func (a *aside) countRefusal(t book.Time, again bool) int {
	if t-a.refusedFrom > 1000 {
		a.refusedFrom, a.refusals = t, 0
	}
	if !again {
		a.refusals++
	}
	return a.refusals
}

// fetch starts to bring the cells of some accounts into the cache.
func (p *purse) fetch(accounts []uint32) {
	p.fetches = p.fetches[:0]
	for _, id := range accounts {
		if c := p.cells.find(id); c != nil {
			p.fetches = append(p.fetches, prefetch.At(c))
		}
	}
	prefetch.EachToWrite(p.fetches, 2)
}

// charge pays for a call if the purse has enough, and refuses it if the bank has lately said that it has too little.
func (p *purse) charge(ch *Charge, t book.Time) {
	ch.At, ch.Outcome, ch.AtEdge, ch.IsLost, ch.isPrepaid = t, Paid, false, false, false
	ch.Holds = ch.Holds[:0]
	if p.reach(t); t < p.suddenUntil && p.refuseOverdealt(ch, t) {
		return
	}
	lacks := false
	for i := range ch.Items {
		item := &ch.Items[i]
		switch item.Refused = false; {
		case item.PerSubject:
			if item.cell, item.has, item.Raise, item.isCovered = nil, 0, 0, p.covers(item, t); !item.isCovered && p.isRebuffed(item, t) {
				ch.Outcome = Empty
			}
			lacks = lacks || !item.isCovered
		case !p.look(item, t):
			if !item.Shadow {
				p.refuseUnopened(ch, item, t)
				return
			}
		case item.has+crumb >= float64(item.Cost):
		case !item.Shadow && p.isClosed(item.Account, t): // the bank has nothing either, and may not be there yet
			p.refuseUnopened(ch, item, t)
			return
		case !p.isDry(item, t):
			lacks = true
		default:
			if item.Refused = true; !item.Shadow {
				ch.Outcome = Empty
			}
		}
	}
	if lacks && ch.Outcome == Paid {
		ch.Outcome = Hops
		return
	}
	p.finish(ch, t)
}

// reach notes that the gate is about to use a time. A clock that leaps past the horizon and comes back leaves no trace.
func (p *purse) reach(t book.Time) { p.latest = max(p.latest, min(t, p.horizon)) }

// finish pays for a call that needs no hop, or refuses it.
func (p *purse) finish(ch *Charge, t book.Time) {
	for i := range ch.Items {
		item := &ch.Items[i]
		switch c, cost := item.cell, float64(item.Cost); {
		case c == nil:
			if item.PerSubject && item.isCovered && ch.Outcome == Paid {
				p.chits.list = append(p.chits.list, chit{subjectKey{item.Account, item.Subject}, item.Cost, t})
			}
			continue
		case item.Refused && !ch.Again:
			c.refused += float32(cost)
			p.noteUse(item, t)
		case !item.Refused && ch.Outcome == Paid:
			p.take(item, cost)
			p.count(item, t)
		}
		if item.describe(t); item.Hold != 0 && !item.Refused && ch.Outcome == Paid {
			p.noteHold(ch, item, item.lots[0].asOf)
		}
	}
	if ch.Outcome == Empty {
		p.explain(ch, t)
	}
}

// look finds what the purse has for an item. It fails if the gate may not use that time.
func (p *purse) look(item *Item, t book.Time) bool {
	c := p.cells.find(item.Account)
	item.cell, item.lots, item.has, item.Raise, item.gone = nil, [2]*lot{}, 0, 0, 0
	last := t + p.tolerance
	if c == nil || c.generation != p.generation || last >= c.until || last > p.horizon || c.bucket && t > p.leaseEnds {
		if c == nil || !p.roll(c, last) {
			if c = p.review(item.Account, t); c == nil {
				return false
			}
		}
	}
	if c.bucket {
		if t > c.latest.asOf {
			c.latest.spent = max(c.latest.spent-float64(c.flow)*float64(t-c.latest.asOf), 0)
			c.latest.pour(c.tap, t)
		}
		item.cell, item.lots[0], item.has = c, &c.latest, c.latest.left
		return true
	}
	// A call near an edge may really be on either side of it, so it pays both windows.
	switch first, start := t-p.tolerance, c.latest.asOf-c.length(); {
	case first >= start:
		item.lots[0], item.has = &c.latest, c.latest.left
	case c.earlier.asOf != start || c.period.At(first).End != start:
		return false
	case last < start:
		item.lots[0], item.has = &c.earlier, c.earlier.left
	default:
		item.lots, item.has = [2]*lot{&c.latest, &c.earlier}, min(c.latest.left, c.earlier.left)
	}
	if item.cell, item.Raise = c, p.raise(item.Account, c, t); c.frozen {
		item.has = 0
	}
	return true
}

func (c *cell) length() book.Time { return book.Time(c.seconds) * 1000 }

// take removes units from the lots that look has found.
func (p *purse) take(item *Item, units float64) {
	c := item.cell
	c.taken += units
	if item.lots[0].left -= units; item.lots[1] != nil {
		item.lots[1].left -= units
	}
	if c.latest.left < float64(c.low) && !c.isLow {
		c.low, c.isLow, p.low = 0, true, append(p.low, item.Account)
	}
}

// count notes a call that the purse has paid for, for the next report.
func (p *purse) count(item *Item, t book.Time) {
	c := item.cell
	c.used += float32(item.Cost)
	if item.Hold == 0 {
		item.lots[0].spent += float64(item.Cost)
	}
	if c.isRaised {
		p.noteGone(item)
	}
	if item.lots[0] == &c.latest {
		c.inLot = uint32(min(int64(c.inLot)+item.Cost, math.MaxUint32))
	}
	p.noteUse(item, t)
}

func (p *purse) noteUse(item *Item, t book.Time) {
	if c := item.cell; !c.isUsed {
		c.isUsed, c.since = true, uint32(t)
		reports := &p.used
		switch {
		case item.Refused || item.Hold != 0:
		case c.bucket && tuning.ReportsSeldom(c.tap.Room, p.seats()):
			reports = &p.seldom
		case !c.bucket && !c.period.Fleeting() && p.book.Notify(item.Account) == "":
			reports = &p.lasting
		}
		reports.push(use{item.Account, c.since})
	}
}

// describe fills in what the caller is told of a limit.
func (item *Item) describe(t book.Time) {
	c := item.cell
	if c.bucket {
		left := max(float64(c.burst)-c.latest.spent, 0)
		item.Window, item.Period = book.Window{Start: t - t%1000, End: t - t%1000 + 1000}, c.period
		item.Remaining, item.RefillIn = int64(left+crumb), 0
		if c.latest.spent > 0 {
			item.RefillIn = book.Time(max(float64(item.Cost)-left, float64(item.Remaining)+1-left)/float64(c.flow)) + 1
		}
		return
	}
	l, start := &c.latest, c.latest.asOf-c.length()
	if item.Window, item.Period, item.RefillIn = (book.Window{Start: start, End: l.asOf}), 0, 0; t < start {
		l, item.Window = &c.earlier, c.period.At(t)
	}
	item.Remaining = max(item.Limit+item.Raise-max(int64(l.spent), item.gone), 0)
}

func (p *purse) isDry(item *Item, t book.Time) bool {
	if !item.cell.dry {
		return false
	}
	if !item.cell.bucket && item.lots[1] == nil && item.lots[0].spent+float64(item.Cost) > float64(item.Limit+item.Raise) {
		return true // the window is spent, and the bank need not be asked until the account changes
	}
	a := p.asides.at(item.Account)
	return t < a.dryUntil && float64(item.Cost) >= a.dryCost
}

// longestRetry is above the longest window, and keeps the wait for a slow bucket from overflowing.
const longestRetry book.Time = 366 * 24 * 60 * 60 * 1000

// grantMayCome is how long the caller of an empty balance is told to wait. Only a grant will help, and nobody knows when that comes.
const grantMayCome book.Time = 60_000

// settlesIn is how long a region that has just been dealt takes to get its part of the windows that were open.
const settlesIn book.Time = 1000

// explain says which kind of refusal a charge has had, and when to try again.
func (p *purse) explain(ch *Charge, t book.Time) {
	var emptyFor, reachedFor book.Time
	ch.AtEdge = true
	for i := range ch.Items {
		item := &ch.Items[i]
		if !item.Refused || item.Shadow {
			continue
		}
		if item.PerSubject {
			a := p.book.Account(item.Account)
			if emptyFor, ch.AtEdge = max(emptyFor, either(a != nil && a.Global, tuning.UnitsComeIn, 1000)), false; item.isSpent {
				reachedFor = max(reachedFor, item.RefillIn, 1)
			}
			continue
		}
		c, cost := item.cell, float64(item.Cost)
		r, ok := p.book.RegimeAt(item.Account, t)
		wait := max(p.asides.at(item.Account).dryUntil-t, tuning.UnitsComeIn)
		isFlood := p.asides.at(item.Account).countRefusal(t, ch.Again) > tuning.FewRefusals
		atEdge := item.lots[1] != nil && !isFlood && c.latest.spent+cost <= float64(item.Limit+item.Raise)
		switch {
		case atEdge:
			wait = c.latest.asOf - c.length() + p.tolerance - t
		case !ok:
		case c.bucket && cost > r.Whole.Room+crumb:
			reachedFor = max(reachedFor, book.Time(time.Hour.Milliseconds()))
		case c.bucket && item.Remaining < item.Cost && item.RefillIn > tuning.UnitsComeIn:
			reachedFor = max(reachedFor, item.RefillIn)
		case c.period == book.Forever && item.Remaining < item.Cost:
			reachedFor = max(reachedFor, grantMayCome)
		case !c.bucket && item.Remaining < item.Cost && item.Limit >= r.Limit:
			reachedFor = max(reachedFor, item.Window.End-t)
		}
		emptyFor, ch.AtEdge = max(emptyFor, wait), ch.AtEdge && atEdge
	}
	if reachedFor > 0 {
		ch.Outcome, ch.AtEdge, emptyFor = Reached, false, reachedFor
	} else if p.book.DealAt(t).Lines[p.region] == 0 || p.book.DealAt(t - settlesIn).Lines[p.region] == 0 {
		ch.Outcome, ch.AtEdge = Unavailable, false // other regions have this one's share, so a proxy should try those
	}
	ch.RetryIn = time.Duration(min(emptyFor, longestRetry)) * time.Millisecond
}

// review brings a cell up to a time, and notes for how long that holds. It returns nil if the gate may not use that time.
func (p *purse) review(id uint32, t book.Time) *cell {
	c, a := p.cell(id)
	if c == nil || p.isShut {
		return nil
	}
	if c.generation != p.generation {
		c.dry = false
	}
	c.generation = 0
	if c.bucket {
		was := c.latest.asOf
		now, r, ok := c.latest.fill(p.book, id, t, nil, func(r book.Regime, t book.Time) tap {
			part, until := p.part(id, a, &r, t)
			return tap{part, part.Room, until}.allowFor(p.tolerance, &r)
		})
		if !ok || c.latest.asOf == 0 || t > p.book.Horizon() { // fill asks the book only about the times at which something changes
			return nil
		}
		if r.HasRivals() {
			p.reportDoubt(id, c)
		}
		if now.Share != c.tap {
			c.low = tuning.LowLevel(now.Room, p.seats())
		}
		c.tap, c.until, c.flow, c.burst = now.Share, now.until, float32(r.Whole.Flow), float32(r.Burst)
		c.latest.spent = max(c.latest.spent-r.Whole.Flow*float64(c.latest.asOf-was), 0)
	} else {
		last := t + p.tolerance
		r, ok := p.book.Outlook(id, last)
		if !ok || !p.open(id, c, a, last) {
			return nil
		} else if r.HasRivals() && a.Period.Fleeting() {
			p.reportDoubt(id, c)
		}
		w := a.Period.At(last)
		c.until, c.frozen = min(r.Until, w.End), p.book.IsFrozen(id, w, last)
		if c.isRaised = a.IsLong() && p.book.Raise(id, w) > 0; c.isRaised {
			c.frozen = c.frozen || p.book.Replaced(id, w, p.line) > 0 // the line's units are owed to the log
			p.asides.at(id).gone = p.book.Gone(id, w)
		}
		if first := t - p.tolerance; first < w.Start && p.book.IsFrozen(id, a.Period.At(first), last) {
			c.frozen, c.until = true, min(c.until, w.Start+2*p.tolerance)
		}
		p.noteRoutine(id, c, a, &r, last)
	}
	c.generation = p.generation
	return c
}

// cell returns an account's cell, emptied if it was an earlier account's, or nil.
func (p *purse) cell(id uint32) (*cell, *book.Account) {
	a := p.book.Account(id)
	if a == nil || a.PerSubject {
		return nil, nil
	}
	c := p.cells.at(id)
	if aside := p.asides.at(id); aside.created != a.Created || c.period == 0 {
		*c = cell{period: a.Period, bucket: a.Bucket, isUsed: c.isUsed, isLow: c.isLow}
		aside.created, aside.float = a.Created, float{}
	}
	return c, a
}

// part returns the gate's part of an account's float at a time, and when its seat next changes.
func (p *purse) part(id uint32, a *book.Account, r *book.Regime, t book.Time) (part book.Share, until book.Time) {
	if part, until = p.sealedPart(id, a, r, t); r.HasRivals() {
		part = p.leastPart(id, a, t, part)
	}
	return part, until
}

// sealedPart is part, if a regime is taken to hold.
func (p *purse) sealedPart(id uint32, a *book.Account, r *book.Regime, t book.Time) (_ book.Share, until book.Time) {
	seats, until := p.seatsAt(t)
	if seats == 0 || r.Deal.Lines[p.region] != p.line {
		return book.Share{}, until
	}
	var base book.Share
	f := p.asides.at(id).float
	if f.from == 0 {
		base = baseOf(r, p.region, p.line)
	}
	return seatPart(f.at(t, a, r, base), seats, a, r), until
}

// seatsAt returns among how many seats the gate has one at a time, or zero, and when that changes.
// The last span is taken to go on, and look checks that it has.
func (p *purse) seatsAt(t book.Time) (seats int, until book.Time) {
	i, _ := slices.BinarySearchFunc(p.spans, t, func(s span, t book.Time) int { return int(s.until - t) })
	switch {
	case i == len(p.spans):
		return 0, book.Never
	case t < p.spans[i].from:
		return 0, p.spans[i].from
	case i == len(p.spans)-1 && p.latest <= p.leaseEnds:
		return p.spans[i].seats, book.Never
	}
	return p.spans[i].seats, p.spans[i].until + 1
}

// open makes the window of a time the cell's latest, unless that or a later one is.
func (p *purse) open(id uint32, c *cell, a *book.Account, t book.Time) bool {
	if c.hasAdvance {
		p.completeAdvance(id, c, a)
	}
	if t < c.latest.asOf {
		return true
	}
	w := a.Period.At(t)
	opened, inDoubt, ok := p.opening(id, a, w)
	if !ok {
		return false
	}
	if c.earlier = c.latest; c.earlier.asOf != w.Start {
		if c.earlier = (lot{}); t-w.Start <= edgeReach*p.tolerance {
			c.earlier, _, _ = p.opening(id, a, a.Period.At(w.Start-1))
		}
	}
	c.latest, c.seconds, c.inLot = opened, uint32((w.End-w.Start)/1000), 0
	if c.low, c.hasAdvance = tuning.LowWater(opened.left), inDoubt; inDoubt {
		p.asides.at(id).advance = opened.left
	}
	return true
}

// edgeReach is for how many tolerances after an edge somebody may still use the window before it.
const edgeReach = 6

func (p *purse) opening(id uint32, a *book.Account, w book.Window) (l lot, inDoubt, ok bool) {
	r, dealtAt, ok := p.book.OpeningOutlook(id, w)
	if !ok || isEarly(a, w, dealtAt, p.latest+leaseTime/2) {
		return l, false, false
	}
	part, _ := p.part(id, a, &r, dealtAt)
	l.asOf, l.left = w.End, part.Flow
	return l, r.InDoubt, true
}

// lot returns a cell's part of the window that ends at a time, or nil.
func (c *cell) lot(end book.Time) *lot {
	switch {
	case c.bucket || end == 0:
	case end == c.latest.asOf:
		return &c.latest
	case end == c.earlier.asOf:
		return &c.earlier
	}
	return nil
}

// forget has cells look at the book again.
func (p *purse) forget(changes book.Changes) {
	p.horizon, p.suddenUntil = p.book.Horizon(), p.book.SuddenUntil()
	if changes.All {
		p.forgetAll()
	}
	for _, id := range changes.Accounts {
		if c := p.cells.find(id); c != nil {
			c.generation = 0
			p.doubtSpending(id, c)
		}
	}
}

// empty drops every unit and float. With no lease of the past, no window can be opened again with what it was dealt.
func (p *purse) empty() {
	p.cells, p.asides, p.low = byAccount[cell](), byAccount[aside](), nil
	p.used, p.lasting, p.seldom = queue[use]{}, queue[use]{}, queue[use]{}
	p.shown, p.line, p.spans, p.leaseEnds = sparse[shown]{}, 0, nil, 0
}

// seats returns how many the region has, by the gate's last lease.
func (p *purse) seats() int {
	if len(p.spans) == 0 {
		return 0
	}
	return p.spans[len(p.spans)-1].seats
}

func (p *purse) forgetAll() { p.generation = max(p.generation+1, 1) }

// addSpan takes in a lease.
func (p *purse) addSpan(s span) {
	const mostSpans = 1024 // a window that was dealt before them all has no float
	if s.from = max(s.from, p.leaseEnds+1); s.until < s.from {
		return
	}
	last := len(p.spans) - 1
	if last >= 0 && s.from == p.leaseEnds+1 && s.seats == p.spans[last].seats {
		if p.spans[last].until = s.until; p.latest > p.leaseEnds {
			p.forgetAll()
		}
	} else {
		p.spans = append(p.spans[max(len(p.spans)-mostSpans, 0):], s)
		p.forgetAll()
	}
	p.leaseEnds = s.until
}
