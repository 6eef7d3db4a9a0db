package quota_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A place says where a tenant's calls arrive.
type place string

const (
	home   place = "home"   // 90% in one region
	skewed place = "skewed" // 40, 20, 20, 10 and 10%
	even   place = "even"
	moving place = "moving" // all in one region, which changes every 10 s on average
	clumps place = "clumps" // at home, in clumps of four calls on average, 20 ms apart
)

// A tenant has one limit, and random calls at a steady rate.
type tenant struct {
	limit  int64
	period account.Period
	rate   float64
	place  place
	spiky  bool // it also gets the calls that the benchmark aims at changes (spikes_test.go)
}

type call struct {
	at      time.Duration
	tenant  int32
	region  int8
	central bool // one central counter would allow it
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (t tenant) calls(r *rand.Rand, index int, from, to time.Duration) (calls []call) {
	here, moves, size := index%regions, from+seconds(10*r.ExpFloat64()), 1.0
	if t.place == clumps {
		size = 4
	}
	for at := from; ; {
		if at += seconds(r.ExpFloat64() * size / t.rate); at >= to {
			break
		}
		for ; t.place == moving && moves < at; moves += seconds(10 * r.ExpFloat64()) {
			here = (here + 1 + r.IntN(regions-1)) % regions
		}
		region := here
		switch {
		case t.place == even:
			region = r.IntN(regions)
		case t.place == skewed:
			region = skewedRegion(r)
		case t.place != moving && r.IntN(10) == 0:
			region = (here + 1 + r.IntN(regions-1)) % regions
		}
		for next := at; next < to; next += seconds(0.02 * r.ExpFloat64()) {
			if calls = append(calls, call{at: next, tenant: int32(index), region: int8(region)}); r.Float64()*size < 1 {
				break
			}
		}
	}
	if t.spiky {
		calls = append(calls, t.spikeCalls(r, index, from, to)...)
	}
	slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	window, spent := time.Duration(-1), int64(0)
	for i := range calls {
		if w := calls[i].at / t.period.Duration(); w != window {
			window, spent = w, 0
		}
		calls[i].central, spent = spent < t.limit, spent+1
	}
	return calls
}

// A result is what some tenants got in the measured time.
type result struct {
	calls, central, allowed, waits float64
	seconds                        float64
	counts
}

func (r result) percent() float64 { return 100 * r.allowed / r.central }

// play sends the tenants' calls to random gates, and measures from warm to end. It panics if a window is overspent.
func play(tenants []tenant, gates int, params *tuning.Params, warm, end time.Duration) result {
	w := newWorld(gates, params, 1)
	w.runTo(time.Second)
	var terms []account.Terms
	var calls []call
	for i, t := range tenants {
		terms, calls = append(terms, account.Terms{Period: t.period, Limit: t.limit}), append(calls, t.calls(w.rand, i, 2*time.Second, end)...)
	}
	first := w.create(terms...)
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })

	type window struct {
		number uint32
		spent  int64
	}
	windows := make([]window, len(tenants))
	r, before := result{seconds: (end - warm).Seconds()}, counts{}
	w.after(warm-w.now, func() { before = w.counts() })
	for _, c := range calls {
		w.runTo(c.at)
		t, g := &tenants[c.tenant], w.gates[c.region][w.rand.IntN(gates)]
		weight, waited := 1.0, g.waits
		if c.at < warm {
			weight = 0
		}
		g.call(first+uint32(c.tenant), func(outcome grant.Outcome) {
			if outcome != grant.Paid {
				return
			}
			win := &windows[c.tenant]
			if number := t.period.Number(w.time()); number != win.number {
				*win = window{number: number}
			}
			if win.spent++; win.spent > t.limit {
				panic(fmt.Sprintf("%+v was overspent at %v", *t, w.now))
			}
			r.allowed += weight
		})
		if r.calls, r.waits = r.calls+weight, r.waits+weight*float64(g.waits-waited); c.central {
			r.central += weight
		}
	}
	w.runTo(end + time.Second/5)
	after := w.counts()
	r.counts = counts{
		looks: after.looks - before.looks, regionRecords: after.regionRecords - before.regionRecords, worldRecords: after.worldRecords - before.worldRecords,
		worldBytes: after.worldBytes - before.worldBytes, logRecords: after.logRecords - before.logRecords,
	}
	return r
}

// plans returns one in so many of the benchmark's 120,000 tenants, who send 2M calls a second by Zipf's law.
// It leaves out the busiest 150, whose limits are large, and returns their calls a second.
func plans(oneIn int, where place) (tenants []tenant, busiest float64) {
	const all, top, rate = 120_000, 150, 2e6
	harmonic := math.Log(all) + 0.5772
	for rank := top + oneIn/2; rank < all; rank += oneIn {
		t := tenant{period: 1, rate: rate / harmonic / float64(rank), place: where}
		for _, t.limit = range []int64{25, 100, 1000, 10_000} {
			if t.rate < 0.8*float64(t.limit) {
				break
			}
		}
		tenants = append(tenants, t)
	}
	return tenants, rate * (math.Log(top) + 0.5772) / harmonic
}
