package gate

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// This file holds calls that would be refused: for units from other regions if their limit has waitMs, or for the edge of a
// window to pass. quota/grant/hold.go says which calls. Each keeps its place among the waiting calls, which bounds them by tenant.

// lookEvery is how often the first of an account's held calls is decided again.
const lookEvery = 5 * time.Millisecond

// patience is an Answer, as a grant.Patience.
type patience Answer

// MayHoldUntil counts from the call's arrival, so that its waits do not add up to more than a proxy allows.
// A gate that is dealt nothing and has no lender holds no call, since the proxy should try another gate.
func (p *patience) MayHoldUntil(limit int) time.Duration {
	if p.attempt == withNoPlace || p.Limits[limit].WaitMs == 0 || !p.gate.quota.Supplied() {
		return 0
	}
	return p.arrived + time.Duration(p.Limits[limit].WaitMs)*time.Millisecond
}

func (p *patience) MayHoldAtEdge() bool { return p.attempt == usual }

func (p *patience) HasWaited() bool { return p.place.of != nil }

// chargeAtOnce is charge, for a call that has found no place to wait in.
func (g *Gate) chargeAtOnce(a *Answer) {
	if a.state == held || a.state == onHold {
		g.holds.crowdedOut.Add(1)
	}
	a.attempt = withNoPlace
	g.charge(a, false)
	a.attempt = usual
}

// waitingSince returns when the call arrived or, if it has been held, when it was last let go.
func (a *Answer) waitingSince() time.Duration { return max(a.arrived, a.released) }

// hold keeps a call until it has an answer. Each try decides it from the start, under the present lease and policy.
func (g *Gate) hold(c *Call, a *Answer) {
	table := g.quota.Table()
	for a.state == held {
		if len(a.bill.Awaited) > 0 {
			table.Hold(&a.bill, a.At)
			a.turn = g.holds.join(a.bill.Awaited[0], a.arrived, a.turn)
			a.turn.await(a.bill.HoldUntil - g.clock.Now().Mono)
		} else {
			time.Sleep(a.bill.HoldUntil - g.clock.Now().Mono)
		}
		g.judgeAside(c, a)
		a.attempt, a.released, a.lacked = afterHold, a.At.Mono, 0
		if g.charge(a, true); a.expectsUnits() {
			g.awaitUnits(c, a)
		}
	}
	table.EndHold(&a.bill)
	a.attempt, a.released = usual, 0
	counts := &g.holds.atEdge
	if a.turn != nil {
		counts = &g.holds.forUnits
		g.holds.leave(a.turn)
		a.turn = nil
	}
	if a.Reason == policy.Allowed || hop.HasUnits(&a.bill) {
		counts.allowed.Add(1)
	} else {
		counts.refused.Add(1)
	}
}

// chargeHeld charges a call that has been held, or leaves it held if the units that have come are meant for guests ahead of it.
// A guest is not charged but sent back, since only its sender can decide it again.
func (g *Gate) chargeHeld(a *Answer, items []grant.Item, mayWait bool) {
	b, now, goesBack := &a.bill, a.At.Mono, a.isGuest()
	if !goesBack && !g.holds.expectsGuests(a.turn, now) {
		g.quota.Subjects().Charge(items, a.At, mayWait, b)
		return
	}
	b.DryRun = true
	g.quota.Subjects().Charge(items, a.At, mayWait, b)
	switch b.DryRun = false; {
	case b.Outcome != grant.Paid:
	case now < b.HoldUntil && !g.holds.release(a.turn, b.Fits, goesBack, now):
		b.Outcome = grant.Hold
	case goesBack:
		hop.AskAgain(b, hop.AtOnce)
	default:
		g.quota.Subjects().Charge(items, a.At, mayWait, b)
	}
}

// holds has a line of held calls for each account that has any, oldest first.
//
// Only the first call of a line looks for units, so a thousand held calls cost no more than one. Each call that leaves
// wakes the next two. So when units come, the whole line is tried in a few steps, and when they run out, the tries stop.
type holds struct {
	forUnits, atEdge struct{ allowed, refused atomic.Uint64 }
	crowdedOut       atomic.Uint64 // calls that would have been held, and found no place

	mu    sync.Mutex // guards lines and all that is in them
	lines map[uint32]*heldLine
}

// A heldLine is the turns of one account.
type heldLine struct {
	list.List
	// sentBack is how many guests have lately left to be decided again. Until expectedBy, so many calls' units are left for them.
	// Otherwise one unit would send the whole line back, since no guest spends it as it leaves.
	sentBack   int64
	expectedBy time.Duration
}

// expectsGuests reports whether some units of a turn's account are meant for guests. The turn may be nil.
func (h *holds) expectsGuests(t *heldTurn, now time.Duration) bool {
	if t == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return now < h.lines[t.account].expectedBy
}

// release reports whether a call may have units, of which there are enough for so many calls. The turn may be nil.
func (h *holds) release(t *heldTurn, fits int64, goesBack bool, now time.Duration) bool {
	if t == nil {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	line := h.lines[t.account]
	if now >= line.expectedBy {
		line.sentBack = 0
	}
	if line.sentBack >= fits {
		return false
	}
	if goesBack {
		if line.sentBack++; line.sentBack == 1 {
			line.expectedBy = now + lookEvery
		}
	}
	return true
}

// A heldTurn is one call's place in a line.
type heldTurn struct {
	account uint32
	arrived time.Duration
	element *list.Element
	first   atomic.Bool
	trying  atomic.Bool   // it has been woken, and has not gone back to waiting
	woken   chan struct{} // has room for one value
}

// join puts a call at the end of an account's line, unless it is in that line already. was is its turn so far, or nil.
// One that is older than the first goes before it: it is a guest that was sent back, and found its units gone.
func (h *holds) join(account uint32, arrived time.Duration, was *heldTurn) *heldTurn {
	if was != nil && was.account == account {
		return was
	} else if was != nil {
		h.leave(was)
	}
	t := &heldTurn{account: account, arrived: arrived, woken: make(chan struct{}, 1)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lines == nil {
		h.lines = map[uint32]*heldLine{}
	}
	if h.lines[account] == nil {
		h.lines[account] = new(heldLine)
	}
	line := h.lines[account]
	if line.Len() > 0 {
		first := line.Front().Value.(*heldTurn)
		if first.arrived <= arrived {
			t.element = line.PushBack(t)
			return t
		}
		first.first.Store(false)
	}
	t.first.Store(true)
	t.element = line.PushFront(t)
	return t
}

func (h *holds) leave(t *heldTurn) {
	const mostTrying = 64 // of one line at once, which also bounds the time under the lock
	h.mu.Lock()
	defer h.mu.Unlock()
	line := h.lines[t.account]
	if line.Remove(t.element); line.Len() == 0 {
		delete(h.lines, t.account)
		return
	}
	if first := line.Front().Value.(*heldTurn); !first.first.Swap(true) {
		first.wake()
	}
	for e, seen, toWake := line.Front(), 0, 2; e != nil && seen < mostTrying && toWake > 0; e, seen = e.Next(), seen+1 {
		if next := e.Value.(*heldTurn); !next.trying.Load() {
			next.wake()
			toWake--
		}
	}
}

func (t *heldTurn) wake() {
	t.trying.Store(true)
	select {
	case t.woken <- struct{}{}:
	default:
	}
}

// await returns when the call should be tried again, and after so long at most.
func (t *heldTurn) await(longest time.Duration) {
	if t.trying.Store(false); t.first.Load() {
		longest = min(longest, lookEvery)
	}
	select {
	case <-t.woken:
	case <-time.After(longest):
	}
}
