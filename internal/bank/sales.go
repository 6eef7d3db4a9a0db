package bank

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// This file pays for hops, and tops gates up.

type sales struct {
	waiting []waitingHop // for a recall, oldest first
	retries bool         // something has happened that they, or asks that wait, may be waiting for
	lows    []report     // of the message that is being read

	hop      hop // room to work in
	receipt  receipt
	payments []payment
	spare    [][]hopItem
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
	short *pile // one that has too little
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
	seats, _ := b.seatsAt(b.time)
	due := e.demand.Observe(b.time, r.Report, seats)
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
	}
	if due && !r.low {
		b.review(e, 0)
	}
}

// topUp answers the gate's reports of running low. It comes after their message's hops, which need the units more.
func (b *bank) topUp(g *guest) {
	for i := range b.lows {
		r := &b.lows[i]
		e, ok := b.entry(r.account)
		if !ok {
			continue
		}
		var v tuning.View
		p := b.present(e)
		if g.noticed && !g.leaving && b.view(e, &v) && p.gates != recalled && (e.Bucket || p.asOf == r.lot) {
			units := min(e.demand.TopUp(&v, r.Report), p.left)
			if e.Bucket {
				units = min(units, r.Space)
			} else {
				units = math.Floor(units)
			}
			if units > 0 {
				b.sell(g, e, p, units, r.mark)
			}
		}
		b.review(e, 0)
	}
	b.lows = b.lows[:0]
}

func (b *bank) sell(g *guest, e entry, p *pile, units, mark float64) {
	u := topUp{account: e.id, units: units, mark: mark}
	if !e.Bucket {
		u.lot, u.spent, p.gates = p.asOf, b.spent(e, p), mayHold
	}
	p.left -= units
	u.code(g.to(b.changed(e, p)).about(e.Account, topUpKind))
}

func (b *bank) takeHop(g *guest, h *hop) {
	if !b.price(h) {
		b.answer(g, h, Unavailable, false, false)
		return
	}
	isShort := slices.ContainsFunc(b.payments, func(p payment) bool { return p.short != nil })
	if h.atOnce && (isShort || slices.ContainsFunc(b.payments, b.waits)) {
		b.answer(g, h, Hops, false, false)
		return
	}
	for i, p := range b.payments {
		item := &h.items[i]
		if p.owed > 0 && !h.again {
			p.demand.Observe(b.time, tuning.Report{Used: item.cost}, 0)
		}
		// Units that waited with a hop would be in neither the pool nor a purse, and a recall would miss them.
		if isShort && !p.Bucket && item.brought > 0 {
			for _, pile := range p.piles {
				if pile != nil {
					pile.left += item.brought
					b.changed(p.entry, pile)
				}
			}
			item.brought = 0
		}
	}
	if isShort {
		b.price(h)
	}
	if !b.try(g, h, len(b.waiting) < mostWaiting) {
		w := waitingHop{*h, g, b.time + recallWait}
		if w.items = nil; len(b.spare) > 0 {
			w.items, b.spare = b.spare[len(b.spare)-1], b.spare[:len(b.spare)-1]
		}
		w.items = append(w.items, h.items...)
		b.waiting = append(b.waiting, w)
	}
}

func (b *bank) waits(p payment) bool {
	return p.owed > 0 && (b.changed(p.entry, p.piles[0]) || p.piles[1] != nil && b.changed(p.entry, p.piles[1]))
}

// price fills in the payments for a hop. It fails if the bank cannot use the hop's time.
func (b *bank) price(h *hop) bool {
	b.payments = b.payments[:0]
	first, last := h.at-b.tolerance, h.at+b.tolerance
	if last > b.reach() || b.time-first > book.Time(HopTimeout.Milliseconds())+3*b.tolerance {
		return false // a clock is wrong, or the gate has given the hop up
	}
	for _, item := range h.items {
		e, ok := b.entry(item.account)
		if !ok || slices.ContainsFunc(b.payments, func(p payment) bool { return p.id == e.id }) {
			return false
		}
		p := payment{entry: e, piles: [2]*pile{&e.latest}, owed: max(item.cost-item.brought, 0)}
		if !e.Bucket {
			w := e.Period.At(last)
			if p.piles[0] = e.pile(w.End); first < w.Start {
				if p.piles[1] = e.pile(w.Start); p.piles[1] == nil {
					return false
				}
			}
			if p.piles[0] == nil {
				return false
			}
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

// try pays for a hop that has been priced, or refuses it, unless it should wait for a recall.
func (b *bank) try(g *guest, h *hop, mayWait bool) (answered bool) {
	outcome, isAwaited := Paid, false
	for i, p := range b.payments {
		switch {
		case p.short == nil:
		case mayWait && b.gather(p):
			isAwaited = true
		case !h.items[i].shadow:
			outcome = Empty
		}
	}
	if isAwaited && outcome == Paid {
		return false
	}
	waits := false
	for i, p := range b.payments {
		if outcome != Paid || p.short != nil {
			continue
		}
		waits = b.waits(p) || waits
		for _, pile := range p.piles {
			if pile != nil {
				pile.left, pile.used = pile.left-p.owed, pile.used+h.items[i].cost
			}
		}
	}
	b.answer(g, h, outcome, true, waits)
	return true
}

// gather recalls units for a payment if gates may have some, and reports whether any may be on their way.
func (b *bank) gather(p payment) bool {
	if p.Bucket && p.isFloating() || p.short.gates == recalled {
		return true
	}
	var v tuning.View
	if !b.view(p.entry, &v) || p.Bucket && v.Floated.Room == 0 || !p.Bucket && p.short.gates == holdNone || !p.demand.Recalls(&v) {
		return false
	}
	if p.Bucket {
		return b.setFloat(p.entry, book.Share{})
	}
	b.recall(p.entry, 0)
	return true
}

func (b *bank) answer(g *guest, h *hop, outcome Outcome, isPriced, waits bool) {
	b.receipt = receipt{h.id, outcome, isPriced, b.receipt.items[:0]}
	for i := 0; isPriced && i < len(b.payments); i++ {
		p := b.payments[i]
		item := receiptItem{refused: p.short != nil && (outcome == Paid || !h.items[i].shadow)}
		if pile := p.pile(p.Period.At(h.at).End); pile != nil {
			item.spent = b.spent(p.entry, pile)
		}
		if item.refused {
			item.dryFor = p.demand.Refuse(b.time, h.items[i].cost)
			b.review(p.entry, h.items[i].cost)
		}
		b.receipt.items = append(b.receipt.items, item)
	}
	b.receipt.code(g.to(waits).add(receiptKind))
}

func (b *bank) retryHops() {
	const mostSpare = 256
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitingHop) bool {
		b.hop = hop{w.id, w.at, w.again, false, append(b.hop.items[:0], w.items...)}
		if !b.price(&b.hop) {
			b.receipt = receipt{w.id, Unavailable, true, b.receipt.items[:0]}
			b.receipt.code(w.from.out.add(receiptKind))
		} else if !b.try(w.from, &b.hop, b.time < w.ends) {
			return false
		}
		if len(b.spare) < mostSpare {
			b.spare = append(b.spare, w.items[:0])
		}
		return true
	})
}

func (b *bank) forgetHops(g *guest) {
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitingHop) bool { return w.from == g })
}
