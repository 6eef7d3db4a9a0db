package holder

import "time"

type timerKind int

const (
	soonTimer     timerKind = iota // a neighbour should have answered
	followUpTimer                  // other regions should have answered
	reviewTimer                    // the account's steady demand is due to be considered
	settleTimer                    // the gate is in debt, or withholds units
	spillTimer                     // a bucket may have a surplus
	tellTimer                      // the gate knows of spending that others may not
	timerKinds
)

// A timer is a queue of accounts that all wait the same time, and so are due in order.
type timer struct {
	delay   time.Duration
	entries []timerEntry // those from head on are pending
	head    int
}

type timerEntry struct {
	account uint32
	at      time.Duration
}

// schedule sets a timer for an account, unless it is set already.
func (h *Holder) schedule(kind timerKind, id uint32) {
	if t := &h.timers[kind]; !h.accounts[id].timed[kind] {
		h.accounts[id].timed[kind] = true
		t.entries = append(t.entries, timerEntry{id, h.Now().Mono + h.delayOf(kind)})
	}
}

// delayOf returns how long a timer waits. Units that are spilled must arrive within their second, so that timer keeps to the wall clock.
func (h *Holder) delayOf(kind timerKind) time.Duration {
	delay := h.timers[kind].delay
	if kind == spillTimer {
		delay -= (time.Duration(h.Now().Wall) - h.table.Tolerance()) % delay
	}
	return delay
}

// next returns when the first entry is due, or zero if there is none.
func (t *timer) next() time.Duration {
	if t.head == len(t.entries) {
		return 0
	}
	return t.entries[t.head].at
}

func (t *timer) due(now time.Duration) bool { return t.next() != 0 && t.next() <= now }

// pop takes the first entry. It moves the rest to the front once half of the slice is used up.
func (t *timer) pop() uint32 {
	id := t.entries[t.head].account
	t.head++
	if t.head > len(t.entries)/2 {
		t.entries = t.entries[:copy(t.entries, t.entries[t.head:])]
		t.head = 0
	}
	return id
}
