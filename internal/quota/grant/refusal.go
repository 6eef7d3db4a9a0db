package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file judges a refusal: when the call should be retried, and whether its tenant is over the limit. It changes no balance.

const (
	// Units of a short window come from another region or from the reserve within transferTakes, and those of a long one within longTransferTakes.
	transferTakes, longTransferTakes = 450 * time.Millisecond, 800 * time.Millisecond
	// A tenant that is refused in the last lateInWindow of a window is taken, for runsOutFor, to use up every window.
	lateInWindow, runsOutFor = 500 * time.Millisecond, 10 * time.Second

	day account.Period = 24 * 60 * 60
)

// NeverPassesWait is the least RetryAfter of a call that costs more than its bucket can hold. Only an edit can help it.
const NeverPassesWait = 60 * 60

// noteRefusal follows an account's refusal of a call, in the window w.
func (t *Table) noteRefusal(d *debit, outcome Outcome, w account.Window, now clock.Instant, bill *Bill) {
	at := account.TimeOf(now.Wall)
	if w.End.Sub(at) <= lateInWindow {
		d.runsOutUntil = now.Mono + runsOutFor
	}
	if outcome != Empty || bill.Outcome != Empty {
		return
	}
	bill.RetryIn = max(bill.RetryIn, t.unitsComeIn(d, w.End.Sub(at), now, bill))
	if d.hasRoom(now) {
		if today := day.Number(at); d.withRoomDay != today {
			d.withRoomDay, d.withRoom = today, 0
		}
		d.withRoom++
		bill.HadRoom = true
	}
	d.expectRetry(now)
}

// runsOut reports whether the account's windows have lately been used up. If they are, every call just after an edge lacks the
// earlier window. Holding those would gain their tenant nothing, since other calls take the units.
func (a *book) runsOut(now clock.Instant) bool { return now.Mono < a.runsOutUntil }

// unitsComeIn returns when a call that found its region empty should find units, given what is left of its window.
func (t *Table) unitsComeIn(d *debit, left time.Duration, now clock.Instant, bill *Bill) time.Duration {
	nextWindow := min(left+t.tolerance, time.Second)
	switch wait := t.edgeWait(d, now, bill); {
	case wait > 0:
		return min(wait, time.Second)
	case d.period.Long():
		return min(longTransferTakes, nextWindow)
	case d.period > 1:
		return min(transferTakes, nextWindow)
	case d.terms.SlowBucket(), d.isLarge():
		return transferTakes
	}
	return max(nextWindow, transferTakes) // the holder fetches units for retries into the next second
}

// hasRoom reports whether one central limiter would probably have allowed a call that found its region empty. A gate hears too late what
// others have spent of a window of seconds. So there it also leaves out a tenant whose steady calls alone take the gate's part.
func (d *debit) hasRoom(now clock.Instant) bool {
	b := d.current
	if b == nil || int64(b.refusedEmpty) > (d.limit-b.spent-b.elsewhere)/d.cost {
		return false
	}
	return tuning.Extended(d.period) || !d.meter.Sustains(float32(b.issued)/float32(d.book.cost), tuning.MomentOf(now.Mono), d.period)
}

// RefusedWithRoom returns how many of an account's calls the gate has refused today, in UTC, while the limit had room.
func (t *Table) RefusedWithRoom(id uint32, now clock.Instant) int64 {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.withRoomDay != day.Number(account.TimeOf(now.Wall)) {
		return 0
	}
	return int64(a.withRoom)
}
