package subject

import (
	"math"
)

// A table holds the debt of each subject of one limit. In a window, that is what the subject has spent of it.
// In a bucket it is what the bucket lacks of being full, in units so fine that a microsecond refills a whole number of them.
type table struct {
	id      limitID
	window  moment // its length; zero for a bucket
	rate    rate   // of a bucket
	at      moment // the debts are as of this time
	skipped moment // the shard's, at that time
	rows    rows
	// begunLate has the subjects whose buckets were full for a part of the microsecond of at. They gain nothing in it.
	begunLate []uint64

	// These are for a tab.
	held       int64  // how much refill must go to earlier debts before its own fall
	lastCharge moment // none of its charges is later
	overlaps   *rows  // nil if no subject has one (overlaps.go)
}

// free gives the table's memory back.
func (t *table) free() {
	if t.rows.free(); t.overlaps != nil {
		t.overlaps.free()
	}
}

func (t *table) isTab() bool { return t.id.tab != 0 }

// follow lowers every debt by what the time that has passed in its shard pays of it.
func (t *table) follow(s *shard) {
	if s.clock <= t.at { // a table that has outlived its epoch can be ahead
		return
	}
	if s.clock/second != t.at/second {
		t.rows.round++
	}
	if t.window == 0 {
		t.at = min(t.at+s.skipped-t.skipped, s.clock)
	}
	paid := t.paidBetween(t.at, s.clock)
	for _, subject := range t.begunLate {
		if p, debt := t.rows.find(subject); debt > 0 {
			t.rows.set(p, subject, debt+t.rate.present)
		}
	}
	t.begunLate = t.begunLate[:0]
	t.rows.forgive(max(paid-t.held, 0))
	t.held = max(t.held-paid, 0)
	t.at, t.skipped = s.clock, s.skipped
}

// paidBetween returns how much of a debt is paid by the passing of some time.
func (t *table) paidBetween(from, to moment) int64 {
	switch {
	case t.window == 0:
		return t.rate.between(from, to)
	case to-to%t.window > from:
		return math.MaxInt64
	}
	return 0
}
