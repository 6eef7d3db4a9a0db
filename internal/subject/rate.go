package subject

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A rate says by how much a bucket's debts fall each microsecond, in its table's units. A gate may come to credit
// a time long after it has passed, as after a cut or a crash. An edit since then must not apply to it.
type rate struct {
	present  int64
	since    moment
	fullFrom moment // a bucket that was empty before this was full by since
	earlier  int64  // no rate between the two was lower
}

// finer is how many of a table's units make one of a bucket's account, whose refill is a whole number each millisecond.
const finer = int64(millisecond)

func rateOf(t *grant.SubjectTerms) rate {
	eachMicrosecond := func(eachSecond int64) int64 { return max(eachSecond*finer/int64(second), 1) }
	return rate{eachMicrosecond(t.Limit), startOf(t.Edited), startOf(t.Earlier.FullFrom), eachMicrosecond(t.Earlier.Least())}
}

// between returns what a bucket gains from one moment to another. That is negative if the second is the earlier.
func (r rate) between(from, to moment) int64 {
	if to < from { // it is added to a debt, so the lowest rate will not do
		return refillIn(to-from, max(r.present, r.earlier))
	}
	if from < r.fullFrom && to >= r.since {
		return mostDebt
	}
	edit := min(max(r.since, from), to)
	return min(refillIn(edit-from, r.earlier)+refillIn(to-edit, r.present), mostDebt)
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
