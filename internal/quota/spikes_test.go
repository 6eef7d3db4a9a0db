package quota_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// The benchmark aims 0.2% of its calls at the keys that it is changing, and as many at the sessions that it is ending. Those come
// from all five regions at once, faster than any transfer. They make most of the windows in which a tenant gets far less than its limit.

// A spike is one kind of thing that calls are aimed at. It passes through a ring of the latest 256, whose newer places get more of the calls.
type spike struct {
	perSecond float64       // how many there are, over all tenants
	byRate    bool          // a tenant gets its part of those by its rate; otherwise all get alike
	ring      float64       // how many things enter its ring in a second
	lasts     time.Duration // after this its calls are denied, and need no units
	twice     bool          // it enters the ring again once its change is saved
}

var spikes = []spike{
	{perSecond: 110, byRate: true, ring: 440, lasts: 300 * time.Millisecond}, // a session that is ended
	{perSecond: 110, byRate: true, ring: 440, lasts: 800 * time.Millisecond}, // one that expires
	{perSecond: 17, ring: 105, lasts: 200 * time.Millisecond},                // a key that is revoked
	{perSecond: 5, ring: 105, lasts: 1500 * time.Millisecond, twice: true},   // one that expires
	{perSecond: 17, byRate: true, ring: 105, lasts: time.Hour, twice: true},  // a rule or a limit that is edited
}

// spikeCalls returns the calls that the benchmark would aim at a tenant, in no order.
func (t tenant) spikeCalls(r *rand.Rand, index int, from, to time.Duration) (calls []call) {
	const aimedPerSecond, places, savedAfter = 0.002 * plansRate, 256, 250 * time.Millisecond
	for _, s := range spikes {
		perSecond := s.perSecond / plansTenants
		if s.byRate {
			perSecond = s.perSecond * t.rate / plansRate
		}
		enter := func(at time.Duration) {
			for u := r.ExpFloat64() * s.ring / aimedPerSecond; u < 1; u += r.ExpFloat64() * s.ring / aimedPerSecond {
				if after := seconds((math.Pow(places+1, u) - 1) / s.ring); after < s.lasts && at+after < to {
					calls = append(calls, call{at: at + after, tenant: int32(index), region: int8(skewedRegion(r))})
				}
			}
		}
		for at := from + seconds(r.ExpFloat64()/perSecond); at < to; at += seconds(r.ExpFloat64() / perSecond) {
			if enter(at); s.twice {
				enter(at + savedAfter)
			}
		}
	}
	return calls
}

func skewedRegion(r *rand.Rand) int { return []int{0, 0, 0, 0, 1, 1, 2, 2, 3, 4}[r.IntN(10)] }

const plansTenants, plansRate = 120_000, 2e6

// exceeded plays the tenants of a sample of the benchmark who go over their limit in some window. It returns
// the percentage of those windows' limits that they get: first for all, and then for those who usually use under half.
func exceeded(params tuning.Params, gates int) (all, quiet float64) {
	const oneIn, warm, end = 8, 12, 42
	params.LooksPerSecond /= 5 * oneIn // these tenants cause about a fifth of a gate's work
	w := newWorld(gates, &params, 1)
	w.runTo(time.Second)
	sample, _ := plans(oneIn, home)
	var calls []call
	ids, sent, got := make([]uint32, len(sample)), make([][end + 1]int64, len(sample)), make([][end + 1]int64, len(sample))
	for i, t := range sample {
		t.spiky = true
		own := t.calls(w.rand, i, 2*time.Second, end*time.Second)
		for _, c := range own {
			sent[i][c.at/time.Second]++
		}
		if slices.Max(sent[i][warm:]) > t.limit {
			ids[i], calls = w.create(account.Terms{Period: t.period, Limit: t.limit}), append(calls, own...)
		}
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	for _, c := range calls {
		w.runTo(c.at)
		w.gates[c.region][w.rand.IntN(gates)].call(ids[c.tenant], func(outcome grant.Outcome) {
			if outcome == grant.Paid {
				got[c.tenant][w.now/time.Second]++
			}
		})
	}
	percent := func(useBelow float64) float64 {
		var owed, paid int64
		for i, t := range sample {
			for second := warm; second < end; second++ {
				if sent[i][second] > t.limit && t.rate < useBelow*float64(t.limit) {
					owed, paid = owed+t.limit, paid+got[i][second]
				}
			}
		}
		return 100 * float64(paid) / float64(owed)
	}
	return percent(1), percent(0.5)
}
