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
	past    account.Past // until then
}

// finer is how many of a table's units make one of a bucket's account, whose refill is a whole number each millisecond.
const finer = int64(millisecond)

func eachMicrosecond(eachSecond int64) int64 {
	return max(eachSecond, account.LeastRate) * finer / int64(second)
}

func rateOf(t *grant.SubjectTerms) rate {
	return rate{eachMicrosecond(t.Limit), startOf(t.Edited), t.Past}
}

// startOf returns when an era began. The one after the last is the present.
func (r *rate) startOf(era int) moment {
	if eras := r.past.Eras(); era < len(eras) {
		return startOf(eras[era].From)
	}
	return r.since
}

// between returns what a bucket gains from one moment to another. That is negative if the second is the earlier.
func (r *rate) between(from, to moment) int64 {
	if min(from, to) >= r.since {
		return refillIn(to-from, r.present)
	}
	if to < from { // it is added to a debt, so the lowest rate will not do
		fastest := r.present
		for _, e := range r.past.Eras() {
			fastest = max(fastest, eachMicrosecond(e.Slowest))
		}
		return refillIn(to-from, fastest)
	}
	within := func(start, end moment) moment { return max(min(end, to)-max(start, from), 0) }
	gain := refillIn(within(0, r.startOf(0)), eachMicrosecond(account.LeastRate)) + refillIn(within(r.since, never), r.present)
	for i, e := range r.past.Eras() {
		start, end := r.startOf(i), r.startOf(i+1)
		part := refillIn(within(start, end), eachMicrosecond(e.Slowest))
		if from <= start && end <= to {
			part = max(part, e.Gain*finer)
		}
		gain += part
	}
	return min(gain, mostDebt)
}

// mostOwedAt returns the most that a subject can have owed at some moment. burst is the present one.
func (r *rate) mostOwedAt(m moment, burst int64) (owed int64) {
	mayHaveBegun := func(era int) bool { return r.startOf(era) <= m+moment(account.Lead.Microseconds()) }
	from := func(debt int64, before int) int64 { // gates go by old terms until they hear of new ones
		return debt - r.between(min(r.startOf(before)+moment(account.HeardBy.Microseconds()), m), m)
	}
	eras := r.past.Eras()
	if mayHaveBegun(len(eras)) {
		owed = burst
	} else if !r.isWhole() {
		owed = from(burst, 0)
	}
	for i := 0; i < len(eras) && mayHaveBegun(i); i++ {
		owed = max(owed, from(eras[i].Burst*finer, i+1))
	}
	return owed
}

// isPaid reports whether any debt that a subject had at one moment has been refilled by another.
func (r *rate) isPaid(from, to moment) bool { return from <= startOf(r.past.Paid) && to >= r.since }

// isWhole reports whether the bucket's first terms are known.
func (r *rate) isWhole() bool { return r.startOf(0) == 0 }

// leftOfUnrecorded returns how much a subject may still owe of a debt whose burst the log did not record. Gates fear only their
// present burst of that. So under a lower one the subject was let in before it had paid, and may have spent the rest of that era's refill.
func (r *rate) leftOfUnrecorded(debt int64, from, to moment) int64 {
	for i, e := range r.past.Eras() {
		if end := min(r.startOf(i+1), to); from < end {
			gain := r.between(from, end)
			if e.Burst*finer < debt {
				gain = min(gain, e.Burst*finer)
			}
			debt, from = max(debt-gain, 0), end
		}
	}
	return debt - r.between(from, to)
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
