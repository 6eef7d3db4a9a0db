package escrow

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// Which accounts a holder looks at, and when. It has far too many to look at all of them at each tick.

// planAhead is how long before its start a window is planned, unless another region wants its units.
const planAhead = 1500 * time.Millisecond

func (h *Holder) reviewSoon(b *book) {
	if !b.isSoon {
		b.isSoon, h.soon = true, append(h.soon, b)
	}
}

func (h *Holder) reviewLater(b *book) {
	if !b.isLater {
		b.isLater, h.later = true, append(h.later, b)
	}
}

// concerns reports whether another's move in a window may have met a draw of ours, or calls for a return.
func (h *Holder) concerns(w *window) bool {
	return h.pressure(w).units > 0 || slices.ContainsFunc(w.shares, func(s share) bool { return s.run == h.run && s.target > 0 })
}

// notice has an account reviewed if it is in use here, or if its shares are wanted back.
func (h *Holder) notice(a *account) {
	short := func(w window) bool { return h.ledger.open(a, w.start) && h.pressure(&w).units > 0 }
	if b := h.find(a); b != nil {
		h.offer(b, a)
		h.reviewSoon(b)
	} else if slices.ContainsFunc(a.windows, short) {
		h.reviewSoon(h.book(a))
	}
}

// routine reports whether a window that a gate has just asked about gives no cause for a review.
// It is far cheaper to see that now, while the account is in the cache.
func (h *Holder) routine(b *book, p position, now clock.Instant) bool {
	o := h.outlook(b, p, now)
	mayMove := h.draw(&o) > 0 || o.pressure.units > 0 || o.least > 0 || p.share.unmet() > 0
	if mayRecall := o.refusing && o.sliced() > 0 && !h.sole(); mayMove || mayRecall {
		return false
	}
	// A short window that needed a move says that those frozen after it will too.
	_, claim := h.standing(b, p.account, now)
	return p.account.seconds > shortWindow || p.seq == 0 && !claim
}

// review plans the windows of an account that are in use, about to be, or wanted by others.
// A share makes one move at a time.
func (h *Holder) review(b *book, a *account, m *nodev1.Moves, now clock.Instant) {
	applied := h.ledger.run(h.run).seq
	first, last := h.ledger.span(a)
	for start := first; start <= last; start += a.seconds {
		near := start*1e9 < now.Wall+int64(planAhead)
		i := a.find(start)
		wanted := i >= 0 && h.pressure(&a.windows[i]).units > 0
		ended := (start+a.seconds)*1e9 < now.Wall
		if ended || !h.ledger.open(a, start) || !near && !wanted {
			continue
		}
		s := b.stock(start)
		if s.seq > applied { // it will be noticed when it lands
			continue
		}
		p := h.position(a, s)
		move, watch := h.plan(b, p, now)
		if b.counting == askGates {
			for _, g := range h.gates {
				g.recall(p, 0, false)
			}
		} else if b.counting == report && move == nil && p.unreported() {
			move = p.move(p.share.unmet(), p.share.refusing)
		}
		if move != nil {
			m.Moves, s.seq = append(m.Moves, move), m.Seq
		} else if watch {
			h.reviewLater(b)
		}
	}
	if b.counting = max(0, b.counting-1); b.counting > 0 {
		h.reviewSoon(b)
	}
	if units, ask := h.standing(b, a, now); ask && b.stoodSeq <= applied {
		m.Demands = append(m.Demands, &nodev1.Demand{Account: string(a.id), Units: units})
		b.stoodSeq, b.stoodAt = m.Seq, now.Mono
	}
}
