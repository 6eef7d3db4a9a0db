package bank

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A refund goes to the pool of the window that has paid, or of the bucket. An excess is a debt of the present window or of the bucket.
// Every unit that comes into the pool goes to that debt first, and the bank collects from its gates, the reserve and other regions.

// A tab is what an account with holds has beside its row.
type tab struct {
	lot book.Time // the end of the window that the rest is of; zero for a bucket
	// So many units have been held, and at least closed of those cannot come back. Gates report only totals,
	// so all that was held by some moment is marked, and counts as closed once every hold of that moment has ended.
	held, closed, marked float64
	markEnds, holdsEnd   book.Time
	debt                 float64

	// Backups do not have the rest.
	duns              int       // rounds of collecting, since the debt last rose
	dunAt             book.Time // when the next is due, or zero
	refusedAt         book.Time
	isSettled, gained bool // by the settlements that are being read
	// If isBacked is set, the backups have had the row of this lot with no debt, when the line had had backedHad (adjustments.go).
	isAdjusted, isBacked bool
	backedHad            float64
	// Settlements have changed the pool by untold since toldAt, when a gate was last told how it stands.
	untold float64
	toldAt book.Time
}

func (t *tab) code(c *coder) {
	number(c, &t.lot)
	c.units(&t.held)
	c.units(&t.closed)
	c.units(&t.marked)
	number(c, &t.markEnds)
	number(c, &t.holdsEnd)
	c.units(&t.debt)
}

// codeTab follows a row.
func (v *vault) codeTab(c *coder, id uint32, r *row) {
	if c.flags(&r.hasTab); r.hasTab {
		v.tabs.at(id).code(c)
	}
}

// tabOf returns an account's tab, which is then of a pool's window unless it was of a later one.
func (b *bank) tabOf(e entry, p *pile) *tab {
	t, lot := b.tabs.at(e.id), lotOf(e, p)
	if !e.hasTab || t.lot < lot {
		e.hasTab, *t = true, tab{lot: lot, isSettled: t.isSettled, isAdjusted: t.isAdjusted}
	}
	return t
}

func lotOf(e entry, p *pile) book.Time {
	if e.Bucket {
		return 0
	}
	return p.asOf
}

// poolOf returns the pool that a tab or a hold is of, or nil.
func (e entry) poolOf(lot book.Time) *pile {
	if e.Bucket {
		return &e.latest
	}
	return e.pile(lot)
}

// pending returns the units of a pool that may yet come back, and those that it owes.
func (b *bank) pending(e entry, p *pile) (open, debt float64) {
	if !e.hasTab {
		return 0, 0
	}
	t := b.tabs.at(e.id)
	if t.lot != lotOf(e, p) {
		return 0, 0
	}
	for i := 0; i < 2 && b.time > t.markEnds; i++ {
		t.closed, t.marked, t.markEnds = max(t.closed, t.marked), t.held, t.holdsEnd
	}
	return max(t.held-t.closed, 0), t.debt
}

// final returns what a window's calls have surely cost here, given what they have taken from its pool. Refunds never lower it.
func (b *bank) final(e entry, p *pile, taken float64) float64 {
	open, debt := b.pending(e, p)
	return max(taken-open+debt, 0)
}

// noteHeld is called as units that may come back are counted as used.
func (b *bank) noteHeld(e entry, p *pile, units float64, seconds uint16) {
	if t := b.tabOf(e, p); t.lot == lotOf(e, p) {
		b.pending(e, p)
		t.held, t.holdsEnd = t.held+units, max(t.holdsEnd, holdEnds(b.reach(), seconds))
	}
}

// takeHeld is for a report of such units, once it has been taken.
func (b *bank) takeHeld(g *guest, r *report) {
	e, ok := b.entry(r.account)
	if !ok || e.poolOf(r.lot) == nil {
		return
	} else if e.Bucket {
		r.inLot = r.Used
	}
	b.noteHeld(e, e.poolOf(r.lot), r.inLot, r.hold)
	b.tellStanding(&g.out, e, false)
}

// noteHeldItem is for an item of a hop that has a hold, before it is paid or refused.
func (b *bank) noteHeldItem(g *guest, h *hop, item *hopItem, p *payment, isPaid bool) {
	pool := p.poolOf(p.Period.At(h.at).End)
	if pool == nil {
		return
	} else if !isPaid {
		b.tabOf(p.entry, pool).refusedAt = b.time
		return
	}
	b.tabOf(p.entry, pool)
	b.tellStanding(&g.out, p.entry, false)
	b.noteHeld(p.entry, pool, item.cost, item.hold)
}

// settleTab applies one hold of a call that was made at some time.
func (b *bank) settleTab(e entry, h *Hold, at book.Time, isTimely bool) {
	present := b.present(e)
	if present == nil {
		return
	}
	t := b.tabOf(e, present)
	if !t.isSettled {
		t.isSettled, b.settled = true, append(b.settled, e.id)
	}
	if p := e.poolOf(h.Lot); p != nil && isTimely {
		if b.tabOf(e, p); t.lot == h.Lot {
			t.closed += float64(h.Units)
		}
		if h.Cost < h.Units {
			b.giveBack(e, p, float64(h.Units-h.Cost), at)
			t.gained = true
			b.stirred.add(e.id)
		}
	}
	if h.Cost > h.Units {
		t.debt = min(t.debt+float64(h.Cost-h.Units), mostUnits)
		e.demand.Observe(b.time, tuning.Report{Used: float64(h.Cost - h.Units)}, false)
		b.reviewLater(e)
	}
	b.lookLater(e.id)
	t.untold += math.Abs(float64(h.Cost - h.Units))
	if b.collect(e); h.Cost > h.Units && t.debt > 0 {
		b.touch(e)
		if t.duns, t.isBacked = 0, false; t.dunAt == 0 || t.dunAt > b.time+dunEvery {
			b.dun(e, t)
		}
	}
}

// giveBack refunds a part of a hold. An earlier bank may have done that too, and sold the units, if it left the pool blank.
func (b *bank) giveBack(e entry, p *pile, units float64, at book.Time) {
	var d division
	switch t := b.tabs.at(e.id); {
	case !e.Bucket && !p.isBlank:
		if isLasting(e.Account) {
			units = min(units, max(p.had-p.left, 0)) // which only a forged ticket could pass
		}
		p.left, p.used = p.left+units, p.used-units // its gate may have yet to report the call, so used can be negative for a moment
	case e.Bucket && !b.isBlank(e, at-2*b.tolerance) && b.foresee(e, p.asOf, &d):
		// The bucket surely lacks what it cannot have refilled since, so that much may wait for room.
		lacking := units - d.Whole.Flow*float64(p.asOf-at+4*b.tolerance)
		repaid := min(units, t.debt)
		added := min(units-repaid, max(e.tap.Room-p.left, 0))
		if t.debt, p.left = t.debt-repaid, p.left+added; d.Since < at-2*b.tolerance && lacking > repaid+added {
			e.spilt = spill{min(e.spilt.units+lacking-repaid-added, d.Whole.Room), d.Whole.Room}
		}
	default:
		return
	}
	b.adjust(e, p)
}

// collect pays as much of an account's debt as its pool can. A window's debt ends with the window.
func (b *bank) collect(e entry) {
	t := b.tabs.at(e.id)
	if t.debt == 0 {
		return
	}
	p := e.poolOf(t.lot)
	if p == nil || !e.Bucket && t.lot <= b.time-edgeReach*b.tolerance {
		t.debt = 0
	} else if units := min(t.debt, p.left); units > 0 {
		if t.debt, p.left = t.debt-units, p.left-units; !e.Bucket {
			p.used += units
		}
		b.adjust(e, p)
	}
}

// owes reports whether an account has a debt.
func (b *bank) owes(e entry) bool { return e.hasTab && b.tabs.at(e.id).debt > 0 }

// tellSettled tells a gate how the accounts stand that its settlements have touched. Gates that are refusing calls hear of a refund too.
func (b *bank) tellSettled(to *guest) {
	for _, id := range b.settled {
		e, t := entry{id, b.book.Account(id), b.rows.at(id)}, b.tabs.at(id)
		wakes := t.gained && b.time-t.refusedAt <= tuning.UnitsComeIn+heartbeatTime
		if wakes || t.untold > 0 && (t.untold*noticeable > e.latest.left || b.time-t.toldAt > tuning.ReportAfter) {
			t.untold, t.toldAt = 0, b.time
			b.tellStanding(&to.later, e, t.gained)
		}
		if wakes {
			t.refusedAt = 0
			for _, g := range b.guests {
				if g != to && !g.Keeper {
					b.tellStanding(&g.out, e, true)
				}
			}
		}
		t.isSettled, t.gained = false, false
	}
	b.settled = b.settled[:0]
}

const heartbeatTime = book.Time(heartbeat / 1e6)

// A gate is told at once of settlements that change a pool by one part in so many.
const noticeable = 1000

func (b *bank) tellStanding(m *draft, e entry, gained bool) {
	s := standing{account: e.id, lot: b.tabs.at(e.id).lot, gained: gained}
	p := e.poolOf(s.lot)
	if p == nil {
		return
	}
	if open, debt := b.pending(e, p); e.Bucket {
		s.spent = e.tap.Room - p.left + debt
	} else {
		s.spent = b.spent(e, p) + open
	}
	s.code(m.about(e.Account, standingKind))
}

// collecting is the work of getting debts paid.
type collecting struct {
	dueSoon, dueLater queue[dueReview]
	waitingDuns       queue[waitingDun]
}

// A dun asks another region for units towards a debt. It gives them whatever its own calls need, since they have been spent.
type dun struct {
	account uint32
	lot     book.Time // a window's end
	units   float64
}

func (d *dun) code(c *coder) {
	number(c, &d.account)
	number(c, &d.lot)
	c.units(&d.units)
}

// A waitingDun waits for the gates to give their units back.
type waitingDun struct {
	dun
	from int
	due  book.Time
}

const (
	// dunEvery outlasts a gift's round trip and a draw, so that a debt is seldom collected twice.
	dunEvery book.Time = 700
	// After so many rounds a window is most likely spent everywhere. Later ones are for a region that was out of reach.
	eagerDuns           = 8
	dunRarely book.Time = 15_000
	// towardsDebt is the lot of a gift that answers a bucket's dun. Its units need no room.
	towardsDebt book.Time = 1
)

// dun is one round of collecting a debt.
func (b *bank) dun(e entry, t *tab) {
	p, owed, peers := e.poolOf(t.lot), t.debt, 0.0
	b.reclaim(e, p)
	if !e.Bucket && p == b.present(e) {
		if units := min(owed, float64(b.book.Reserve(e.id, b.window(e, p), book.Never))); units > 0 {
			b.draw(e, math.Ceil(units))
			owed -= units
		}
	}
	for region := range b.peers {
		if b.peers[region].line != 0 {
			peers++
		}
	}
	// What comes beyond the debt is in the pool of a window, and may be lost to a bucket.
	if e.Bucket || t.duns == 0 {
		owed /= max(peers, 1)
	}
	for region := 0; region < len(b.peers) && owed > 0; region++ {
		if b.peers[region].line != 0 {
			(&dun{e.id, t.lot, math.Ceil(owed)}).code(b.routes[region].loose.about(e.Account, dunKind))
		}
	}
	if t.duns++; e.Bucket || t.duns < eagerDuns {
		b.dunAgain(&b.dueSoon, e.id, dunEvery)
	} else {
		b.dunAgain(&b.dueLater, e.id, dunRarely)
	}
}

func (b *bank) dunAgain(q *queue[dueReview], id uint32, after book.Time) {
	b.tabs.at(id).dunAt = b.time + after
	q.push(dueReview{id, b.time + after})
}

// reclaim has the gates give back all that they have of a pool. It reports whether they may have any.
func (b *bank) reclaim(e entry, p *pile) bool {
	if !e.Bucket {
		if p.gates == mayHold {
			b.recall(e, 0)
		}
		return p.gates == recalled
	} else if e.float.from == 0 || e.float.Share != (book.Share{}) {
		b.setFloat(e, book.Share{})
	}
	return e.isFloating()
}

// inheritDebts goes on collecting where an earlier bank left off.
func (b *bank) inheritDebts() {
	for id := range b.tabs.size() {
		if t := b.tabs.find(id); t != nil && t.debt > 0 {
			b.dunAgain(&b.dueSoon, id, 1)
		}
	}
}

// tendDebts reports whether there is more to do at once.
func (b *bank) tendDebts() (more bool) {
	for b.waitingDuns.len() > 0 && b.waitingDuns.front().due <= b.time {
		w := b.waitingDuns.pop()
		b.takeDun(w.from, w.dun, false)
	}
	work := 0
	for _, q := range [...]*queue[dueReview]{&b.dueSoon, &b.dueLater} {
		for ; q.len() > 0 && q.front().at <= b.time && work < looksAtOnce; work++ {
			due := q.pop()
			t := b.tabs.at(due.account)
			if t.dunAt != due.at {
				continue // it has been brought forward
			}
			t.dunAt = 0
			if e, ok := b.entry(due.account); e.row != nil && !ok {
				b.dunAgain(&b.dueSoon, e.id, dunEvery)
			} else if ok && b.owes(e) {
				b.dun(e, t)
			}
		}
	}
	return work == looksAtOnce
}

// takeDun gives what the pool has. If that is too little, it may wait for the gates' units and then give those.
func (b *bank) takeDun(from int, d dun, mayWait bool) {
	e, ok := b.entry(d.account)
	if !ok || !b.mayGive(from) || e.poolOf(d.lot) == nil {
		return
	}
	p := e.poolOf(d.lot)
	g := gift{at: b.time, lot: d.lot, units: min(d.units, p.left)}
	if e.Bucket {
		g.lot = towardsDebt
		e.given.add(g.units, b.time)
	} else {
		g.units = math.Floor(g.units)
		p.had -= max(g.units, 0)
	}
	if g.units > 0 {
		p.left, d.units = p.left-g.units, d.units-g.units
		b.send(from, e, &g)
	}
	if d.units > 0 && mayWait && b.waitingDuns.len() < mostWaiting && b.reclaim(e, p) {
		b.waitingDuns.push(waitingDun{d, from, b.time + recallWait})
	}
}

// repayBucket takes the units of a gift that answers a dun.
func (b *bank) repayBucket(e entry, units float64) {
	if e.hasTab {
		t := b.tabs.at(e.id)
		t.debt = max(t.debt-units, 0)
	}
}
