package bank

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// This file pays for hops, and tops gates up.

type sales struct {
	waiting  []waitingHop // for a recall, oldest first
	heldHops []heldHop    // held.go
	stirred  stirred      // what has changed that they, or asks that wait, may be waiting for
	lows     []report     // of the message that is being read

	hop          hop // room to work in
	receipt      receipt
	confirmation confirmation
	unflushed    []gateSale // while it hands over (receipts.go)
	payments     []payment
	spare        [][]hopItem
}

type waitingHop struct {
	hop
	from *guest
	ends book.Time
}

// A payment is what one item of a hop still owes, and from where.
type payment struct {
	entry
	piles [2]*pile // the second is nil except at an edge
	owed  float64
	short *pile   // one that has too little
	count count   // in place of all those, for a subject
	place placing // or for an open call
}

func (p *payment) isShort() bool {
	return p.short != nil || p.place.isFull || p.count.account != nil && p.count.isShort()
}

const (
	// recallWait is how long a hop that would be refused waits for other gates' units.
	recallWait book.Time = 40
	// mostWaiting bounds those hops, and the work of trying them again.
	mostWaiting = 1 << 14
)

func (b *bank) takeReport(r *report) {
	a := b.book.Account(r.account)
	if a == nil || a.PerSubject {
		return
	}
	// Most reports are of accounts that are far from their limits, and only need adding up.
	e := entry{r.account, a, b.rows.at(r.account)}
	if e.created != a.Created || r.inLot > 0 && r.lot > e.latest.asOf && !a.Period.Fleeting() {
		if _, ok := b.entry(r.account); !ok {
			return
		}
	}
	due := e.demand.Observe(b.time, r.Report, r.low)
	if due && !r.low {
		if _, ok := b.entry(r.account); !ok {
			return
		}
	} else if r.low {
		b.entry(r.account)
		b.lows = append(b.lows, *r)
	}
	if p := e.pile(r.lot); p != nil {
		p.used += r.inLot
		b.lookLater(e.id)
	}
	if due && !r.low {
		b.review(e)
	}
}

// topUp answers the gate's reports of running low. It comes after their message's hops, which need the units more.
func (b *bank) topUp(g *guest) {
	for i := range b.lows {
		r := &b.lows[i]
		if row := b.rows.find(r.account); r.isInHop && row != nil && !row.demand.IsWorthReview(b.time, row.latest.left) {
			continue // its hop has just brought the row up to date
		}
		e, ok := b.entry(r.account)
		if !ok {
			continue
		}
		var v tuning.View
		switch p, maySell := b.present(e), g.noticed && !g.leaving && b.mayPass(e); {
		case e.Bucket: // these come by the hundred thousand, and most need no view
			e.demand.NoteLow(uint64(g.ID))
			if units := upTo(tuning.TopUpBucket(p.left), min(p.left, r.Space)); units > 0 && maySell {
				b.sell(g, e, p, units, r.mark)
			}
			if e.demand.IsWorthReview(b.time, p.left) {
				b.review(e)
			}
		case b.view(e, &v):
			if maySell && p.gates != recalled && p.asOf == r.lot {
				if units := math.Floor(upTo(e.demand.TopUp(&v, r.Report), min(p.left, r.Space))); units > 0 {
					b.sell(g, e, p, units, r.mark)
					v.Pool, v.AtGates = p.left, b.atGates(p)
				}
			}
			b.reviewAs(e, &v)
		}
	}
	b.lows = b.lows[:0]
}

func (b *bank) sell(g *guest, e entry, p *pile, units, mark float64) {
	u := topUp{account: e.id, units: units, mark: mark}
	if !e.Bucket {
		u.lot, u.spent, p.gates = p.asOf, b.spent(e, p), mayHold
	}
	if isLasting(e.Account) {
		b.keepTopUp(g, &u)
	}
	waits := e.Bucket && b.passesSlack(e, units)
	if p.left -= units; e.Bucket {
		b.useSlack(e, units)
	}
	u.code(g.to(b.changed(e, p) || waits).carries(b.book, e.id).add(topUpKind))
}

func (b *bank) takeHop(g *guest, h *hop) {
	for i := range h.items {
		if item := &h.items[i]; !g.noticed {
			item.brought = 0 // a front has nothing
		} else if item.low {
			b.lows = append(b.lows, report{account: item.account, isInHop: true})
		}
	}
	if !b.price(h) {
		b.decline(g, h, Unavailable)
		return
	}
	isShort, isAnswered := false, true
	for i := range b.payments {
		p := &b.payments[i]
		// A call whose shadow is short is still paid, and may have to wait once what it has brought is in the pool.
		mayWait := h.atOnce && isAnswered && p.short == nil && (b.waits(p) || p.count.awaitsGates || p.isShort() && h.items[i].shadow)
		isShort, isAnswered = isShort || p.isShort(), isAnswered && p.short == nil && !mayWait
	}
	if h.atOnce && !isAnswered {
		b.decline(g, h, Hops)
		return
	}
	for i := range b.payments {
		p, item := &b.payments[i], &h.items[i]
		if p.owed > 0 && !h.again && p.demand.Observe(b.time, tuning.Report{Used: item.cost}, false) {
			b.reviewLater(p.entry) // its gate may have said that it is low just before, and so not with this hop
		}
		// A recall would miss units that wait with a hop, or that are on their way back to its gate.
		if isShort && item.brought > 0 && !p.Bucket && (!isAnswered || p.piles[0].gates != mayHold) {
			b.keep(p, item)
		}
	}
	if isShort {
		b.price(h)
	}
	if !b.try(g, h, len(b.waiting) < mostWaiting, true) {
		w := waitingHop{*h, g, b.time + recallWait}
		if w.items = nil; len(b.spare) > 0 {
			w.items, b.spare = b.spare[len(b.spare)-1], b.spare[:len(b.spare)-1]
		}
		w.items = append(w.items, h.items...)
		b.waiting = append(b.waiting, w)
	}
}

// keep puts what an item has brought of a window in the pool.
func (b *bank) keep(p *payment, item *hopItem) {
	for _, pile := range p.piles {
		if pile != nil {
			pile.left += item.brought
			b.changed(p.entry, pile)
		}
	}
	item.brought = 0
}

// waits reports whether a payment must wait for the backups.
func (b *bank) waits(p *payment) (waits bool) {
	if p.place.ends != 0 {
		return !p.place.isFull
	} else if p.count.account != nil {
		return !p.count.isShort() && b.countWaits(&p.count)
	}
	for _, pile := range p.piles {
		if pile != nil && p.owed > 0 && (pile.till < p.owed || pile.tillFrom > b.backed) {
			waits = b.changed(p.entry, pile) || p.Bucket && b.passesSlack(p.entry, p.owed) || waits
		}
	}
	return waits
}

// pay takes what a payment owes. A front has no purse, so the bank keeps a till for its calls.
func (b *bank) pay(g *guest, p *payment, cost float64) {
	if p.owed > 0 && p.Bucket {
		b.useSlack(p.entry, p.owed)
	}
	for _, pile := range p.piles {
		if pile == nil {
			continue
		}
		pile.left, pile.till, pile.used = pile.left-p.owed, max(pile.till-p.owed, 0), pile.used+cost
		var v tuning.View
		if g.front && !p.Period.Fleeting() && !p.Bucket && b.closing == open && pile.till <= 8*cost && b.view(p.entry, &v) {
			pile.till, pile.tillFrom = min(v.Usual.Flow, math.Floor(pile.left/4)), b.flushed+1
			b.touch(p.entry)
		}
	}
}

// price fills in the payments for a hop. It fails if the bank cannot use the hop's time.
func (b *bank) price(h *hop) bool {
	b.payments = b.payments[:0]
	first, last := h.at-b.tolerance, h.at+b.tolerance
	if last > min(b.reach(), b.book.Horizon()) || b.time-first > book.Time(HopTimeout.Milliseconds())+3*b.tolerance {
		return false // a clock is wrong, or the gate has given the hop up
	}
	for i := range h.items {
		item := &h.items[i]
		if slices.ContainsFunc(h.items[:i], func(earlier hopItem) bool { return earlier.account == item.account }) {
			return false
		} else if a := b.book.Account(item.account); item.perSubject && a != nil && a.Period == book.Open {
			place, ok := b.pricePlace(h, item, a)
			if b.payments = append(b.payments, payment{place: place}); !ok {
				return false
			}
			continue
		} else if item.perSubject {
			c, ok := b.priceSubject(item)
			if b.payments = append(b.payments, payment{count: c}); !ok {
				return false
			}
			continue
		}
		e, ok := b.entry(item.account)
		if !ok {
			return false
		}
		p := payment{entry: e, owed: max(item.cost-item.brought, 0)}
		if p.piles, ok = b.pilesAt(e, h.at); !ok {
			return false
		}
		for _, pile := range p.piles {
			if pile != nil && p.owed > 0 && (pile.left+crumb < p.owed || b.isFrozen(e, pile, last)) {
				p.short = pile
			}
		}
		b.payments = append(b.payments, p)
	}
	return true
}

// pilesAt returns the pools that pay for a call at some time. It fails if one is not open.
func (b *bank) pilesAt(e entry, t book.Time) (piles [2]*pile, ok bool) {
	if e.Bucket {
		return [2]*pile{&e.latest}, true
	}
	w := e.Period.At(t + b.tolerance)
	if piles[0] = e.pile(w.End); t-b.tolerance < w.Start {
		piles[1] = e.pile(w.Start)
		return piles, piles[0] != nil && piles[1] != nil
	}
	return piles, piles[0] != nil
}

// try pays for a hop that has been priced, or refuses it, unless it should wait for a recall.
// It makes a recall only if it is new, since one that ends in doubt would be followed by another at once.
func (b *bank) try(g *guest, h *hop, mayWait, isNew bool) (answered bool) {
	outcome, isAwaited := Paid, false
	for i := range b.payments {
		switch p := &b.payments[i]; {
		case !p.isShort():
		case mayWait && p.short != nil && (p.Bucket && p.isFloating() || p.short.gates == recalled || isNew && b.gather(p)):
			isAwaited = true
		case mayWait && p.count.awaitsGates && !h.items[i].shadow:
			isAwaited = true
		case mayWait && p.short != nil && !h.items[i].shadow && b.awaitsConfirmations(p, h.items[i].cost):
			isAwaited = true
		case !h.items[i].shadow:
			outcome = Empty
		}
	}
	if isAwaited && outcome == Paid {
		return false
	}
	waits := false
	for i := 0; outcome == Paid && i < len(b.payments); i++ {
		waits = !b.payments[i].isShort() && b.waits(&b.payments[i]) || waits
	}
	b.receipt = receipt{h.id, outcome, b.receipt.items[:0]}
	for i := range b.payments {
		p, item := &b.payments[i], &h.items[i]
		isShort := p.isShort()
		refused := isShort && (outcome == Paid || !item.shadow)
		if b.noteSale(g, h, item, p, outcome == Paid && !isShort); p.place.ends != 0 {
			b.receipt.items = append(b.receipt.items, b.answerPlace(&p.place, item, outcome == Paid && !isShort, refused))
			continue
		} else if item.perSubject {
			if outcome == Paid && !isShort {
				b.chargeSubject(&p.count, waits)
			}
			b.receipt.items = append(b.receipt.items, p.count.answer(b.time, refused))
			b.tendStake(&p.count, b.receipt.items[i], h.again)
			if b.stats.countSubject(&p.count, b.receipt.items[i]); item.hold != 0 {
				b.noteSubjectHold(h, item, outcome == Paid && !isShort, &b.receipt.items[i])
			}
			continue
		} else if item.hold != 0 {
			b.noteHeldItem(g, h, item, p, outcome == Paid && !isShort)
		}
		if outcome == Paid && !isShort {
			b.pay(g, p, item.cost)
			g.to(waits).carries(b.book, p.id)
		}
		answer := b.answer(p, h, item, refused)
		if refused && h.again && !item.shadow {
			b.noteHeldHop(g, item, answer.dryFor)
		}
		if isUnsure := refused && b.isUnbacked(p.entry); isUnsure && b.isStalled() {
			answer.spent = 0
		} else if isUnsure {
			waits = true
		}
		b.receipt.items = append(b.receipt.items, answer)
	}
	b.receipt.code(g.to(waits).add(receiptKind))
	b.isHurried = b.isHurried || waits
	return true
}

// gather recalls units for a payment if gates may have some, and reports whether it has.
func (b *bank) gather(p *payment) bool {
	var v tuning.View
	if b.isStalled() || !b.view(p.entry, &v) || p.Bucket && v.Floated.Room == 0 || !p.Bucket && p.short.gates == holdNone || !p.demand.Recalls(&v) {
		return false
	}
	if p.Bucket {
		return b.setFloat(p.entry, p.demand.Recalled(&v))
	}
	b.recall(p.entry, 0)
	return true
}

func (b *bank) answer(p *payment, h *hop, item *hopItem, refused bool) receiptItem {
	b.lookLater(p.id)
	answer := receiptItem{refused: refused, kept: item.brought == 0}
	if pile := p.pile(p.Period.At(h.at).End); pile != nil {
		answer.spent = b.spent(p.entry, pile)
	}
	if refused && p.Bucket {
		answer.spent = b.spentOfBucket(p.entry)
	}
	if refused {
		var isNews bool
		if answer.dryFor, isNews = p.demand.Refuse(b.time, item.cost, h.again); isNews {
			b.review(p.entry)
		}
	}
	return answer
}

// decline answers a hop that the bank has not paid for. It keeps what that has brought of windows, since a recall would miss those units.
func (b *bank) decline(g *guest, h *hop, outcome Outcome) {
	b.receipt = receipt{h.id, outcome, b.receipt.items[:0]}
	for i := range h.items {
		item := &h.items[i]
		if item.brought > 0 && outcome != Hops {
			b.takeBack(g, h, item)
		}
		b.receipt.items = append(b.receipt.items, receiptItem{kept: item.brought == 0})
	}
	b.receipt.code(g.out.add(receiptKind))
}

func (b *bank) takeBack(g *guest, h *hop, item *hopItem) {
	p, ok := payment{}, false
	if p.entry, _ = b.entry(item.account); p.row != nil {
		p.piles, ok = b.pilesAt(p.entry, h.at)
	}
	if ok && p.Bucket {
		b.noteSale(g, h, item, &p, false)
	} else if ok {
		b.keep(&p, item)
	}
}

// retryHops tries the hops of some accounts again, and those whose time is up.
func (b *bank) retryHops(changed *stirred) {
	const mostSpare = 256
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitingHop) bool {
		if b.time < w.ends && !changed.hasOf(&w.hop) {
			return false
		}
		b.hop = hop{w.id, w.at, w.again, false, append(b.hop.items[:0], w.items...)}
		if !b.price(&b.hop) {
			b.decline(w.from, &b.hop, Unavailable)
		} else if !b.try(w.from, &b.hop, b.time < w.ends, false) {
			return false
		}
		if len(b.spare) < mostSpare {
			b.spare = append(b.spare, w.items[:0])
		}
		return true
	})
}

// dropWaiting declines those of a guest's hops whose receipts it will not read.
func (b *bank) dropWaiting(g *guest, isDropped func(hop uint64) bool) {
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitingHop) bool {
		if w.from != g || !isDropped(w.id) {
			return false
		}
		b.decline(g, &w.hop, Unavailable)
		return true
	})
}
