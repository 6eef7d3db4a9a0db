package bank

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// Notices go to every gate, in numbered rounds. Only the bank's use of what a round frees waits for a slow gate, and no
// longer than that gate's lease. The units that the others give back can be spent as they come.

type notices struct {
	lastNotice uint64
	next       round // is being made
	written    draft // its notices
	rounds     queue[round]
}

type round struct {
	number   uint64
	accounts []uint32
	raises   bool // some float, so it waits for the backups. An heir that missed a lowering would only keep back too much.
	doubted  bool // a gate may have missed its recalls
}

// edgeMargin is how long before a lasting window begins that its float is left alone. A notice that is on its way
// as a window opens may lose a gate's part of that window.
const edgeMargin book.Time = 250

// setFloat changes an account's float, to no more than the region holds. It does nothing while an earlier change is on its way.
func (b *bank) setFloat(e entry, share book.Share) (changed bool) {
	var d division
	from := b.changesFrom(e)
	if e.isFloating() || b.isStalled() || isLasting(e.Account) && e.latest.asOf-from < edgeMargin {
		return false
	}
	// No float at all means the same under any terms, so that alone need not wait for a seal. It forfeits the rest of an advance.
	if !b.divideAt(e, from, &d) && (isLasting(e.Account) || share != book.Share{} || !b.foresee(e, from, &d)) {
		return false
	}
	if share = within(share, d.held); d.IsOutdated {
		share = book.Share{} // gates could not use it
	} else if !e.Bucket {
		share = book.Share{Flow: math.Floor(share.Flow)}
	}
	old := e.float.at(from, e.Account, &d.Regime, d.bases[b.region])
	if b.isBlank(e, from) { // an earlier bank may still be selling all that is not in the float
		share = smaller(share, old)
	}
	n := notice{float: float{share, from}}
	if n.float == e.float {
		return false
	}
	before := b.pooled(e, from, &d)
	if e.float, e.notice, e.advance = n.float, b.lastNotice+1, (advance{}); e.Bucket && !d.InDoubt {
		// The units in the room that the gates gain go with it.
		seats, _ := b.seatsAt(from)
		after := b.pooled(e, from, &d)
		if gained := before.Room - after.Room; gained > 0 && before.Room > 0 {
			moved := min(e.latest.left*gained/before.Room, gained)
			e.latest.left, n.units = min(e.latest.left-moved, after.most), moved/float64(seats)
		}
	}
	b.lastFloat, b.next.raises = e.notice, b.next.raises || less(share, old) != book.Share{}
	b.touchShares(e)
	b.notify(e, &n)
	return true
}

func (b *bank) isBlank(e entry, t book.Time) bool {
	return e.Period.Fleeting() && t <= b.blank && e.Born <= b.blank
}

// recall asks each gate for all but some of its units of an account's windows.
func (b *bank) recall(e entry, keep float64) {
	if !b.mayPass(e) {
		return
	}
	for _, p := range e.piles() {
		if p.gates == mayHold && keep == 0 {
			p.gates, p.recall = recalled, b.lastNotice+1
		}
	}
	b.notify(e, &notice{recall: e.latest.dealtAt, keep: math.Floor(keep)})
}

func (b *bank) notify(e entry, n *notice) {
	n.account, n.number = e.id, b.lastNotice+1
	n.code(b.written.about(e.Account, noticeKind))
	b.next.accounts = append(b.next.accounts, e.id)
}

// sendNotices ends the round that is being made.
func (b *bank) sendNotices() {
	if b.written.empty() {
		return
	}
	b.lastNotice++
	b.next.number = b.lastNotice
	number(b.written.add(noticedKind), &b.lastNotice)
	for _, g := range b.guests {
		if g.noticed {
			g.to(b.next.raises || g.held.len() > 0 || !g.later.empty()).join(&b.written)
		}
	}
	b.rounds.push(b.next)
	b.next = round{}
	b.written.reset()
}

// repeatNotices tells a gate of every float that has changed since a notice. It comes before any lease of the session.
func (b *bank) repeatNotices(g *guest, after uint64) {
	b.sendNotices()
	for id := uint32(0); after < b.lastFloat && id < b.rows.size(); id++ {
		if r, a := b.rows.find(id), b.book.Account(id); r != nil && r.notice > after && a != nil && a.Created == r.created {
			(&notice{account: id, number: r.notice, float: r.float}).code(g.later.about(a, noticeKind))
			if g.later.full() {
				b.hold(g)
			}
		}
	}
	number(g.later.add(noticedKind), &b.lastNotice)
	b.doubtRecalls()
}

// inheritNotices waits again for the notices that an earlier bank had on their way.
func (b *bank) inheritNotices() {
	inherited := round{number: b.lastNotice}
	for id := range b.rows.size() {
		if r := b.rows.find(id); r != nil && r.isFloating() {
			inherited.accounts = append(inherited.accounts, id)
		}
	}
	b.rounds.push(inherited)
}

func (b *bank) doubtRecalls() {
	for i := range b.rounds.all() {
		b.rounds.all()[i].doubted = true
	}
}

// endRounds frees what the rounds that every gate has heard have kept back.
func (b *bank) endRounds() {
	for b.rounds.len() > 0 && b.time != 0 {
		r := b.rounds.front()
		at, heard := b.heard(r)
		if !heard || at+b.tolerance > b.reach() {
			return
		}
		if r.accounts = slices.DeleteFunc(r.accounts, func(id uint32) bool { return b.endNotice(id, r, at) }); len(r.accounts) > 0 {
			return // the book cannot yet say what they opened with
		}
		b.rounds.pop()
		b.stirred.any = true // for asks
	}
}

// heard reports whether every gate has acted on a round or has no seat, and the latest time that any had used by then.
func (b *bank) heard(r *round) (at book.Time, ok bool) {
	for _, s := range b.seats {
		if g := b.guest(s.gate); g == nil || g.acked.notice < r.number {
			return 0, false
		}
	}
	for _, g := range b.guests {
		switch {
		case !g.noticed:
		case g.acked.notice >= r.number:
			at = max(at, g.acked.at)
		case b.awake-g.heardAt < unseatAfter:
			return 0, false
		}
	}
	for _, h := range b.holders {
		if g := b.guest(h.gate); g == nil || g.acked.notice < r.number {
			r.doubted = true
		}
	}
	return at, true
}

func (b *bank) endNotice(id uint32, r *round, at book.Time) (done bool) {
	b.stirred.add(id)
	e, ok := b.entry(id)
	if e.row == nil {
		return true
	} else if !ok || e.Bucket && !b.fill(e, at) {
		return false
	}
	if e.isFloating() && e.notice <= r.number {
		e.was = e.float
		b.touchShares(e)
	}
	for _, p := range e.piles() {
		if p.gates == recalled && p.recall == r.number {
			if p.gates = holdNone; r.doubted || e.advance.lot == p.asOf {
				p.gates = mayHold
			}
		}
	}
	return true
}

// takeRefund takes a holder's units from a guest, which is that gate or a later start of it.
func (b *bank) takeRefund(g *guest, holder book.NodeID, r *refund) {
	e, ok := b.entry(r.account)
	p := &pile{}
	switch {
	case e.row == nil:
		g.missed = max(g.missed, r.lot)
		return
	case !e.Bucket:
		if p = e.pile(r.lot); p == nil {
			g.missed = max(g.missed, r.lot)
			return
		} else if b.hasVacated(holder, p) {
			return
		}
	case ok && e.isFloating() && e.notice == r.notice: // later, the pool may have filled that room itself
		p = &e.latest
	default:
		return
	}
	p.left += r.units
	b.changed(e, p)
	b.stirred.add(e.id)
}
