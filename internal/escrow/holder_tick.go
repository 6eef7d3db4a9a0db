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
	} else if h.sweep(now); !h.reviewAll(m, now) {
		return nil
	}
	if h.testify(m, now); !h.isNews(m) {
		return nil
	}
	if len(h.unapplied) == 0 {
		h.sentAt = now.Mono
	}
	h.seq, h.unapplied, h.told = m.Seq, append(h.unapplied, m), m
	return []*nodev1.Moves{m}
}

func (h *Holder) isNews(m *nodev1.Moves) bool {
	items := len(m.Moves) + len(m.Demands) + len(m.Census) + len(m.Bequests)
	return items > 0 || m.Leave || m.Gates != h.told.GetGates() || m.Heir != h.told.GetHeir()
}

func (h *Holder) localGates() (n uint32) {
	for _, g := range h.gates {
		if g.local {
			n++
		}
	}
	return n
}

// reviewAll fills m from the books that are due, and lets gates in between strides. It fails if the
// run ends meanwhile: m then speaks of another run's shares, and must not be sent.
func (h *Holder) reviewAll(m *nodev1.Moves, now clock.Instant) (ok bool) {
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
			return false
		}
		if due%together == 0 {
			warmBooks(h.soon[:together])
		}
		b := h.soon[0]
		b.isSoon, h.soon = false, h.soon[1:]
		if a := h.account(b); a != nil {
			h.review(b, a, m, now)
		}
	}
	return true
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
			a, s := h.ledger.accounts[b.id], &b.stocks[i]
			if used := s.out > 0 || s.seq > 0; used && a != nil && h.ledger.open(a, s.start) {
				m.Moves = append(m.Moves, h.position(a, s).move(0, false))
			}
		}
	}
	m.Leave = len(h.shelf) == 0
	h.left = m.Leave
}
