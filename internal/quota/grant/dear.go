package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A dear call is one whose own cost is above its account's. Nothing here changes a balance. See journal/decisions/own-costs.md.

// dearCalls is what an account remembers of the dear calls that it could not pay for.
type dearCalls struct {
	// Until tooDearUntil, the region is taken to have less than tooDear of one window, so such a call is refused without waiting.
	// Of a long window, all regions together have less.
	tooDear      int64
	tooDearIn    uint32
	tooDearUntil time.Duration
	// Until expectedUntil, a large call that was refused counts as so many held ones.
	expected      int64
	expectedUntil time.Duration
	// whole is as in tuning.Demand. Until wholeUntil, only a cheaper call takes its place.
	whole      int64
	wholeUntil time.Duration
	// These are moving means of what a paid call counts for, and of its square.
	mean, meanSquare float32
}

// calls returns for how many of the account's usual calls the debit counts in its demand, which is measured in those.
// A call that could never be paid counts as one, or it would draw all the units to its region for nothing.
func (d *debit) calls() int64 {
	if d.cost <= d.book.cost || d.cost > d.limit {
		return 1
	}
	return (d.cost-1)/d.book.cost + 1
}

func (c *dearCalls) noteTooDear(cost int64, b *balance, now clock.Instant) {
	const believedFor = 25 * time.Millisecond // it is short, because the holder does not say when units come
	c.tooDear, c.tooDearIn, c.tooDearUntil = cost, b.number, now.Mono+believedFor
}

func (d *debit) isTooDear(b *balance, now clock.Instant) bool {
	return now.Mono < d.dear.tooDearUntil && b.number == d.dear.tooDearIn && d.cost >= d.dear.tooDear
}

// isLarge reports whether a dear call costs about as much as a region is dealt, or more.
// Late in an extended window, any dear call may be that.
func (d *debit) isLarge() bool {
	return d.calls() > 1 && (d.cost >= d.limit/8 || d.period.Settles())
}

// notePaid follows each paid call, from an account's first dear one on.
func (d *debit) notePaid() {
	const remembered = 64 // calls
	c, calls := &d.dear, d.calls()
	if calls >= c.expected {
		c.expectedUntil = 0
	}
	c.mean += (float32(calls) - c.mean) / remembered
	c.meanSquare += (float32(calls)*float32(calls) - c.meanSquare) / remembered
	d.hasSize = true
}

// callSize returns the account's tuning.Demand.Size.
func (a *book) callSize() float32 {
	if !a.hasSize {
		return 0
	}
	return a.dear.meanSquare / a.dear.mean
}

// retriedWithin is how long after its refusal a call is expected back.
const retriedWithin = 1500 * time.Millisecond

// noteLack follows a charge that the account's balance did not cover. Of a window that outlasts retries, the cheapest such call comes first.
func (d *debit) noteLack(now clock.Instant) {
	c, whole := &d.dear, int64(0)
	if d.isLarge() {
		whole = d.calls()
	}
	if whole <= c.whole || now.Mono >= c.wholeUntil || !d.period.Settles() {
		c.whole, c.wholeUntil = whole, now.Mono+retriedWithin
	}
}

// forgetLack undoes that, for a call which has turned out to cost more than is left.
func (d *debit) forgetLack() {
	if c := &d.dear; d.isLarge() && d.calls() <= c.expected {
		c.expectedUntil, c.wholeUntil = 0, 0
	}
}

// expectRetry has the units of a large call that was refused fetched as if it were held. Trade brings most of
// what a backlog needs, which serves most of its calls. But one call gets nothing until it has all.
func (d *debit) expectRetry(now clock.Instant) {
	if d.isLarge() && d.calls() == d.dear.whole {
		d.dear.expected, d.dear.expectedUntil = d.calls(), now.Mono+retriedWithin
		d.hasHeld = true
	}
}
