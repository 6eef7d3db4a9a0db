package escrow

import (
	"runtime"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

const (
	// TickEvery is how often to call Tick.
	TickEvery = 50 * time.Millisecond

	// An entry holds about maxMoves, and maxUnapplied are in the log's queue at once. That is all
	// of escrow that a revocation can find ahead of it.
	maxMoves     = 1024
	maxUnapplied = 6
	resendAfter  = 3 * time.Second

	laterEvery = 150 * time.Millisecond
	sweepTicks = 100 // in which every book is looked at once
	planAhead  = 1500 * time.Millisecond
)

// Tick returns what to put in the log, in order. If any is lost, it is returned again later.
func (h *Holder) Tick(now clock.Instant) []*nodev1.Moves {
	h.mu.Lock()
	defer h.mu.Unlock()
	run := h.ledger.run(h.run)
	if run == nil {
		return nil
	}
	for len(h.unapplied) > 0 && h.unapplied[0].GetSeq() <= run.seq {
		h.unapplied, h.sentAt = h.unapplied[1:], now.Mono
	}
	if len(h.unapplied) > 0 && now.Mono-h.sentAt > resendAfter {
		h.sentAt = now.Mono
		return slices.Clone(h.unapplied)
	}
	if len(h.unapplied) == maxUnapplied || h.left {
		return nil
	}
	m := &nodev1.Moves{Seq: h.seq + 1, Gates: h.localGates(), Census: h.census}
	if h.census = nil; m.Gates > h.told.GetGates() {
		h.joinedAt = now.Mono
	}
	if h.leaving {
		h.settle(m)
	} else {
		h.sweep(now)
		h.reviewAll(m, now)
	}
	if m.Seq != h.seq+1 { // the run ended in between
		return nil
	}
	h.testify(m, now)
	if len(m.Moves)+len(m.Demands)+len(m.Census)+len(m.Bequests) == 0 && m.Gates == h.told.GetGates() && m.Heir == h.told.GetHeir() && !m.Leave {
		return nil
	}
	if len(h.unapplied) == 0 {
		h.sentAt = now.Mono
	}
	h.seq, h.unapplied, h.told = m.Seq, append(h.unapplied, m), m
	return []*nodev1.Moves{m}
}

func (h *Holder) localGates() (n uint32) {
	for _, g := range h.gates {
		if g.local {
			n++
		}
	}
	return n
}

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

// reviewAll fills m from the books that are due, and lets gates in between strides.
func (h *Holder) reviewAll(m *nodev1.Moves, now clock.Instant) {
	if now.Mono-h.laterAt >= laterEvery {
		for _, b := range h.later {
			b.isLater = false
			h.reviewSoon(b)
		}
		h.later, h.laterAt = h.later[:0], now.Mono
	}
	run := h.run
	for due := len(h.soon); due > 0 && len(m.Moves)+len(m.Demands) < maxMoves; due-- {
		if due%stride == 0 {
			h.mu.Unlock()
			runtime.Gosched() // or we would have the lock back before a gate that waits for it woke
			h.mu.Lock()
		}
		if h.run != run || h.ledger.run(run) == nil {
			*m = nodev1.Moves{}
			return
		}
		if due%together == 0 {
			var next [together]*account
			for i, b := range h.soon[:together] {
				next[i] = b.account
			}
			warm(next[:])
		}
		b := h.soon[0]
		b.isSoon, h.soon = false, h.soon[1:]
		if a := h.account(b); a != nil {
			h.review(b, a, m, now)
		}
	}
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
		if ended := (start+a.seconds)*1e9 < now.Wall; ended || !h.ledger.open(a, start) || !near && !wanted {
			continue
		}
		s := b.stock(start)
		if s.seq > applied { // it will be noticed when it lands
			continue
		}
		p := h.position(a, s)
		move, watch := h.plan(b, p, now)
		if b.counting > 1 {
			for _, g := range h.gates {
				g.recall(p, 0, false)
			}
		} else if b.counting == 1 && move == nil && (p.spent() != p.share.spent || p.sliced() != p.share.sliced || p.refused != p.share.refused) {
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

// sweep forgets ended windows and idle books, a few at a time. A stock must outlast its window in
// the ledger, or its units would be handed out again.
func (h *Holder) sweep(now clock.Instant) {
	for range (len(h.shelf) + sweepTicks - 1) / sweepTicks {
		h.swept = (h.swept + 1) % len(h.shelf)
		b := h.shelf[h.swept]
		first, standing := int64(1<<62), false
		if a := h.account(b); a != nil {
			first, _ = h.ledger.span(a)
			standing = h.claimed(a) > 0
		}
		b.stocks = slices.DeleteFunc(b.stocks, func(s stock) bool { return s.start < first })
		if standing && b.rate(now) == 0 {
			h.reviewSoon(b)
		}
		if len(b.stocks) == 0 && !standing && !b.isSoon && !b.isLater {
			last := len(h.shelf) - 1
			h.shelf[h.swept], h.shelf[last] = h.shelf[last], nil
			h.shelf = h.shelf[:last]
			delete(h.books, b.id)
			b.account = nil
		}
	}
}

// Leave stops handing out units. Later ticks report what was handed out, and then give back the
// rest of every share, stored or not. If they are cut short, the rest is forfeited.
func (h *Holder) Leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.leaving = true
}

// Left reports whether the log has taken back the holder's shares, or never gave it any.
func (h *Holder) Left() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	run := h.ledger.run(h.run)
	return run == nil || run.left
}

// settle takes books off the shelf, and reports them.
func (h *Holder) settle(m *nodev1.Moves) {
	const most = 8 * maxMoves
	for ; len(h.shelf) > 0 && len(m.Moves) < most; h.shelf = h.shelf[1:] {
		b := h.shelf[0]
		for i := range b.stocks {
			if a, s := h.ledger.accounts[b.id], &b.stocks[i]; a != nil && h.ledger.open(a, s.start) && (s.out > 0 || s.seq > 0) {
				m.Moves = append(m.Moves, h.position(a, s).move(0, false))
			}
		}
	}
	m.Leave = len(h.shelf) == 0
	h.left = m.Leave
}
