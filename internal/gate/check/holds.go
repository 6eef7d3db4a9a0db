package check

import (
	"cmp"
	"container/heap"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
)

// This file holds calls that would get share_empty: for a window's edge to pass, or for units if their limit has waitMs.

// A hold is what an Answer remembers of being held. It is zero between calls.
type hold struct {
	last    state         // in which it was last held, or ready if it has not been
	sawEdge bool          // it has been held at an edge, which happens once
	until   time.Duration // when it is tried again at the latest
	begun   bool          // it is between beginHold and release
	line    *line         // that it is in or, after release, that has woken it and has yet to hear what came of that
	index   int           // in that line, or -1 once it is woken; guarded by holds.mu
}

func (a *Answer) isHeld() bool { return a.state == heldAtEdge || a.state == heldForUnits }

// stateOfHold returns the state of a call that has found its region empty, and notes until when it is held.
// Its time counts from its arrival, so that its waits do not add up to more than a proxy allows.
func (a *Answer) stateOfHold() state {
	ch, h := &a.charge, &a.hold
	if lacking(ch) == nil {
		return ready
	} else if ch.AtEdge && !h.sawEdge {
		h.until = a.At.Mono + ch.RetryIn + time.Millisecond
		return heldAtEdge
	}
	waitMs := uint16(policy.MaxWaitMs)
	for i := range ch.Items {
		if ch.Items[i].Refused && !ch.Items[i].Shadow {
			waitMs = min(waitMs, a.Limits[i].WaitMs)
		}
	}
	if until := a.arrived + time.Duration(waitMs)*time.Millisecond; a.At.Mono < until {
		h.until = until
		return heldForUnits
	}
	return ready
}

// awaitHold returns when a held call should be tried again.
func (k *Checker) awaitHold(a *Answer) {
	woken := make(chan struct{}, 1)
	for k.beginHold(a, woken); !k.holds.release(a, k.clock.Now().Mono); {
		k.sleep(a.hold.until, woken)
	}
}

func (k *Checker) sleep(until time.Duration, woken <-chan struct{}) {
	select {
	case <-woken:
	case <-time.After(until - k.clock.Now().Mono):
	}
}

// beginHold has a held call wait, unless it does already. Its later tries are no more demand.
// woken is signalled if it should be tried before its time, and must have room for a value.
func (k *Checker) beginHold(a *Answer, woken chan<- struct{}) {
	h := &a.hold
	if h.begun {
		return
	}
	h.begun, h.last, a.charge.Again = true, a.state, true
	item := lacking(&a.charge)
	if h.line != nil && (a.state == heldAtEdge || h.line.lineKey != keyOf(item)) {
		k.holds.passOn(a)
	}
	if a.state == heldAtEdge {
		h.sawEdge = true
	} else {
		k.holds.join(heldCall{a, item.Cost, woken}, keyOf(item), k.bank.Node.LookAgainIn(item, k.bank.Now()))
	}
}

// NoteUnits has the calls that are held for an account tried again.
func (k *Checker) NoteUnits(account uint32) { k.holds.callFrom(lineKey{account: account}, 1) }

// lacking returns the first limit that has refused a charge. It returns nil only after a receipt that makes no sense.
func lacking(ch *bank.Charge) *bank.Item {
	for i := range ch.Items {
		if item := &ch.Items[i]; item.Refused && !item.Shadow {
			return item
		}
	}
	return nil
}

// endHold counts a call that has its answer, if it was held.
func (k *Checker) endHold(a *Answer) {
	if a.hold.last == ready {
		return
	}
	if k.holds.release(a, a.hold.until); a.hold.line != nil {
		k.holds.passOn(a)
	}
	counts := &k.tallies.heldForUnits
	if a.hold.last == heldAtEdge {
		counts = &k.tallies.heldAtEdge
	}
	if a.state == ready && a.Reason == policy.Allowed {
		counts.allowed.Add(1)
	} else {
		counts.refused.Add(1)
	}
	a.hold, a.charge.Again = hold{}, false
}

// holds has a line for each account, or each subject of one, whose units calls are held for.
//
// A line wakes one call when the purse gains units, or when the bank has said to ask again. So a thousand held calls cost no more
// than one. Each call that then gets an answer wakes the next two: when units come the whole line is tried in a few steps, and when
// they run out the tries stop.
type holds struct {
	mu    sync.Mutex // guards lines and all that is in them; the purse's lock may be held when it is taken
	lines map[lineKey]*line
}

// longestLull bounds the time between two tries of a line, in case the call that it has woken is slow to report.
const longestLull = 250 * time.Millisecond

// A line is a heap of calls, which is never empty. The cheapest is first, since no other could pass where that one fails, and then the oldest.
type line struct {
	lineKey
	calls []heldCall
	timer *time.Timer
	due   time.Time // when that wakes the first call
}

type lineKey struct {
	account uint32
	subject uint64
}

func keyOf(item *bank.Item) lineKey { return lineKey{item.Account, item.Subject} }

type heldCall struct {
	*Answer
	cost  int64
	woken chan<- struct{}
}

// join puts a call in the line of a limit, which may have units after some time.
func (h *holds) join(call heldCall, key lineKey, lookIn time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.lines[key]
	if l == nil {
		l = &line{lineKey: key, timer: time.AfterFunc(longestLull, func() { h.callFrom(key, 1) }), due: time.Now().Add(longestLull)}
		h.lines[key] = l
	}
	if lookIn < time.Until(l.due) {
		l.lookIn(lookIn)
	}
	call.hold.line = l
	heap.Push(l, call)
}

// release ends a call's wait, if it has been woken or its time has come.
func (h *holds) release(a *Answer, now time.Duration) (released bool) {
	if !a.hold.begun {
		return false
	}
	released = now >= a.hold.until
	if l := a.hold.line; l != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		if a.hold.index < 0 {
			released = true
		} else if released {
			h.remove(l, a.hold.index)
			a.hold.line = nil
		}
	}
	a.hold.begun = !released
	return released
}

// passOn is for a call that its line has woken, and that will not come back to it.
func (h *holds) passOn(a *Answer) {
	h.callFrom(a.hold.line.lineKey, 2)
	a.hold.line = nil
}

// callFrom wakes the first calls of a line, if there is one.
func (h *holds) callFrom(key lineKey, calls int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.lines[key]
	if l == nil {
		return
	}
	if time.Until(l.due) <= 0 {
		l.lookIn(longestLull)
	}
	for range min(calls, l.Len()) {
		select {
		case h.remove(l, 0).woken <- struct{}{}:
		default:
		}
	}
}

func (h *holds) remove(l *line, index int) heldCall {
	call := heap.Remove(l, index).(heldCall)
	if call.hold.index = -1; l.Len() == 0 {
		l.timer.Stop()
		delete(h.lines, l.lineKey)
	}
	return call
}

func (l *line) lookIn(d time.Duration) {
	l.due = time.Now().Add(d)
	l.timer.Reset(d)
}

// The rest are for package heap.

func (l *line) Len() int { return len(l.calls) }

func (l *line) Less(i, j int) bool {
	a, b := l.calls[i], l.calls[j]
	return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.arrived, b.arrived)) < 0
}

func (l *line) Swap(i, j int) {
	l.calls[i], l.calls[j] = l.calls[j], l.calls[i]
	l.calls[i].hold.index, l.calls[j].hold.index = i, j
}

func (l *line) Push(call any) {
	call.(heldCall).hold.index = len(l.calls)
	l.calls = append(l.calls, call.(heldCall))
}

func (l *line) Pop() any {
	last := l.calls[len(l.calls)-1]
	l.calls = l.calls[:len(l.calls)-1]
	return last
}
