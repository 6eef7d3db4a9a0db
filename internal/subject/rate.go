package subject

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A rate says by how much a bucket's debts fall each microsecond, in its table's units. A gate may come to credit
// a time long after it has passed, as after a cut or a crash. An edit since then must not apply to it.
type rate struct {
	present int64
	since   moment
	// From gainFrom until since, no rate was below earlier, and they added up to at least gain.
	gainFrom      moment
	gain, earlier int64
}

// finer is how many of a table's units make one of a bucket's account, whose refill is a whole number each millisecond.
const finer = int64(millisecond)

func eachMicrosecond(eachSecond int64) int64 {
	return max(eachSecond, account.LeastRate) * finer / int64(second)
}

func rateOf(t *grant.SubjectTerms) rate {
	return rate{eachMicrosecond(t.Limit), startOf(t.Edited), startOf(t.Earlier.From), t.Earlier.Gain * finer, eachMicrosecond(t.Earlier.Slowest)}
}

// between returns what a bucket gains from one moment to another. That is negative if the second is the earlier.
func (r rate) between(from, to moment) int64 {
	if to < from { // it is added to a debt, so the lowest rate will not do
		return refillIn(to-from, max(r.present, r.earlier))
	}
	edit := min(max(r.since, from), to)
	known := min(max(r.gainFrom, from), edit)
	beforeEdit := refillIn(edit-known, r.earlier)
	if known == r.gainFrom && edit == r.since {
		beforeEdit = max(beforeEdit, r.gain)
	}
	return min(refillIn(known-from, eachMicrosecond(account.LeastRate))+beforeEdit+refillIn(to-edit, r.present), mostDebt)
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
