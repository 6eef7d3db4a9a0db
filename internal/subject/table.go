package subject

import (
	"math"
)

// A table holds the debt of each subject of one limit. In a window, that is what the subject has spent of it.
// In a bucket it is what the bucket lacks of being full, in units so fine that a microsecond refills a whole number of them.
type table struct {
	id      limitID
	window  moment // its length; zero for a bucket
	refill  int64  // by how much a bucket's debts fall each microsecond
	at      moment // the debts are as of this time
	skipped moment // the shard's, at that time
	rows    rows
}

// follow lowers every debt by what the time that has passed in its shard pays of it.
func (t *table) follow(s *shard) {
	if s.clock == t.at {
		return
	}
	if s.clock/second != t.at/second {
		t.rows.round++
	}
	if t.window == 0 {
		t.at = min(t.at+s.skipped-t.skipped, s.clock)
	}
	t.rows.forgive(t.paidBetween(t.at, s.clock))
	t.at, t.skipped = s.clock, s.skipped
}

// paidBetween returns how much of a debt is paid by the passing of some time.
func (t *table) paidBetween(from, to moment) int64 {
	switch {
	case t.window == 0:
		return refillIn(to-from, t.refill)
	case to-to%t.window > from:
		return math.MaxInt64
	}
	return 0
}

// mostDebt is above any burst in fine units, and a few of it can be added without overflow.
const mostDebt = 1 << 60

// refillIn returns what a bucket gains in some time, which may be negative. It goes no further from zero than mostDebt.
func refillIn(d moment, refill int64) int64 {
	if gain := float64(d) * float64(refill); math.Abs(gain) >= mostDebt {
		return int64(math.Copysign(mostDebt, gain))
	}
	return int64(d) * refill
}
