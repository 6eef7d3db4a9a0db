package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/scenarios"
	"github.com/tollgate/tollgate/lab/wan"
)

const regions = 5

// A limit is what an operator writes. A burst makes it a bucket.
type limit struct {
	units, burst int64
	period       time.Duration // or month
}

const month time.Duration = 0

// A tenant sends calls of one unit, each charged to all its limits. It stands for weight tenants like it.
type tenant struct {
	limits []limit
	weight float64
	seed   uint64
	cost   int64 // of each call, if not one

	rate     float64 // calls a second
	home     int
	stays    time.Duration // unless it is zero, its home moves so often
	declared bool
	atHome   float64 // the part of its calls that go there; the rest are spread evenly
	clump    float64 // the mean calls of a clump, which are 20 ms apart
	oneGate  bool    // a clump stays at one gate
}

// An arrival is a call that has its time and place. Its gate is taken modulo the region's gates.
type arrival struct {
	at     time.Duration
	tenant int32
	gate   uint16
	region uint8
	more   bool // its clump goes on
}

const clumpGap = 20 * time.Millisecond

// arrivals draws a tenant's calls until some time, in order, as lab/load does.
func (t *tenant) arrivals(id int, until time.Duration) (calls []arrival) {
	r := rand.New(rand.NewPCG(t.seed, 7))
	clump := max(t.clump, 1)
	wait := func(mean float64) time.Duration { return time.Duration(r.ExpFloat64() * mean) }
	for at := wait(1e9 * clump / t.rate); at < until; at += wait(1e9 * clump / t.rate) {
		region, gate := t.home, r.Uint32()
		if t.stays > 0 {
			region = (t.home + int(at/t.stays)) % regions
		}
		if r.Float64() >= t.atHome {
			region = (region + 1 + r.IntN(regions-1)) % regions
		}
		for next, more := at, true; more && next < until; next += wait(float64(clumpGap)) {
			if more = r.Float64()*clump >= 1; !t.oneGate {
				gate = r.Uint32()
			}
			calls = append(calls, arrival{next, int32(id), uint16(gate), uint8(region), more})
		}
	}
	slices.SortFunc(calls, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return calls
}

// sample takes one in every so many of a lab scenario's tenants, and four times as many of those over their limits.
// Each stands for the traffic of those that were skipped before it.
func sample(name string, every int, seed uint64) ([]tenant, error) {
	s, err := scenarios.Load(name)
	if err != nil {
		return nil, err
	}
	set, peak := data.New(s, seed), s.Traffic.Peak(wan.Regions...)
	var all []tenant
	skipped := map[bool]struct {
		tenants int
		share   float64
	}{}
	for rank := range set.Ranks() {
		over, stride := set.Over(rank), every
		if over {
			stride = (every + 3) / 4
		}
		run := skipped[over]
		if run.tenants, run.share = run.tenants+1, run.share+set.Share(rank); run.tenants < stride {
			skipped[over] = run
			continue
		}
		delete(skipped, over)
		t := tenant{
			weight: run.share / set.Share(rank), seed: seed<<32 | uint64(rank), rate: peak * set.Share(rank),
			home: set.Crowd.HomeOf(rank, 0), atHome: float64(s.Shape.Home), clump: float64(s.Shape.Clump), oneGate: s.Shape.OneGate,
		}
		for _, l := range set.LimitsOf(rank) {
			t.limits = append(t.limits, limit{int64(l.Limit), int64(l.Burst), time.Duration(l.WindowSeconds) * time.Second})
		}
		all = append(all, t)
	}
	return all, nil
}
