package data

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/scenario"
)

func set(t *testing.T, sizes string) *Set {
	t.Helper()
	s, err := scenario.Parse("test", []byte(`
duration: 1m
traffic: [{rate: 2M}]
tenants: [{name: few, count: 3, keys: 7, rules: 5, limits: [{limit: 1, window: 1s}]}]
data: `+sizes))
	if err != nil {
		t.Fatal(err)
	}
	return New(s, 1)
}

func TestFullSizeHasEveryKeyOnceAndEveryRule(t *testing.T) {
	d := set(t, "{keys: 40M, tenants: 120k, rules: 300k}")
	next, rules := uint32(0), 0
	for _, r := range d.Keys() {
		if r.First != next || r.Count == 0 {
			t.Fatalf("%+v does not follow key %d", r, next)
		}
		next += r.Count
	}
	for rank := range d.tenants {
		rules += d.RuleCount(rank)
	}
	if next != 40_000_000+3*7 || rules != 300_000 {
		t.Errorf("%d keys and %d rules", next, rules)
	}
}

func TestAllOfThePolicyIsValid(t *testing.T) {
	d := set(t, "{keys: 10k, tenants: 300, rules: 2k}")
	if err := policy.Validate(slices.Concat(d.Tenants(), d.Rules(), d.Limits())); err != nil {
		t.Error(err)
	}
}

// Limits are sized by share, so a tenant that got more or less would be over or under by accident.
func TestTrafficGoesToTenantsByTheirShare(t *testing.T) {
	const draws = 200_000
	d, r := set(t, "{keys: 1k, tenants: 20}"), rand.New(rand.NewPCG(1, 2))
	got := make([]float64, d.tenants)
	for range draws {
		rank := d.Rank(r)
		if key := d.Key(r, rank); key < d.first[rank] || key >= d.first[rank+1] || d.GroupOf(key) != 1 {
			t.Fatalf("key %d is not of tenant %d", key, rank)
		}
		got[rank]++
	}
	for rank, n := range got {
		if want := draws * d.Share(rank); math.Abs(n-want) > 5*math.Sqrt(want) {
			t.Errorf("tenant %d got %v calls, want about %.0f", rank, n, want)
		}
	}
}

func TestPlansFitTheirTenantsAndHomesDivideTheTraffic(t *testing.T) {
	s, err := scenario.Parse("test", []byte(`
duration: 1s
data: {tenants: 120k, keys: 1M, plans: [25, 100, 1k, 1M]}
traffic: [{rate: 2M}]
shape: {home: 90%, homes: {us-east: 3, ap-east: 1}}`))
	if err != nil {
		t.Fatal(err)
	}
	d, first := New(s, 1), 0.0
	smaller := map[uint64]float64{100: 25, 1000: 100, 1e6: 1000}
	for rank := range d.Ranks() {
		rate, limit := 2e6*d.Share(rank), d.LimitsOf(rank)[0].Limit
		if rate >= 0.8*float64(limit) || rate < 0.8*smaller[limit] {
			t.Fatalf("rank %d sends %.1f a second on a plan of %d", rank, rate, limit)
		}
		if d.Crowd.HomeOf(rank, 0) == 0 {
			first += d.Share(rank)
		}
	}
	if first < 0.749 || first > 0.751 {
		t.Errorf("us-east is home to %.3f of the traffic, want 0.75", first)
	}
}

func TestOnlyActiveTenantsCallAndAllAreOnThePriceList(t *testing.T) {
	d := set(t, "{keys: 100k, tenants: 10k, active: 300, plans: [25, 10k, 1M], price_list: true}")
	r, total, last := rand.New(rand.NewPCG(1, 2)), 0.0, 0
	for rank := range d.Ranks() {
		total += d.Share(rank)
	}
	for range 100_000 {
		last = max(last, d.Rank(r))
	}
	if last != 299 || math.Abs(total-1) > 1e-9 {
		t.Errorf("the last rank that called was %d, and the shares add up to %v", last, total)
	}
	members := map[string]int{}
	for _, change := range d.Limits() {
		if tenant := change.GetPutTenant(); tenant != nil {
			members[tenant.GetPlan()]++
		}
	}
	idle := d.Plans()[0].GetPutPlan()
	if len(members) != 3 || members[idle.Id] != 9700 || idle.Limits[0].Burst != 75 || !idle.Limits[1].CalendarMonth {
		t.Errorf("the plans have %v, and the least is %v", members, idle)
	}
}

func TestSomeLimitsOfAPriceListBind(t *testing.T) {
	d := set(t, "{keys: 1M, tenants: 120k, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true, tight_buckets: 2%, small_months: 10%}")
	var tight, small, spentInAMinute int
	for rank := range d.Ranks() {
		limits, rate := d.LimitsOf(rank), 2e6*d.Share(rank)
		bucket, month := float64(limits[0].Limit), float64(limits[1].Limit)
		if rate > 1.4*bucket {
			tight++
		} else if rate >= 0.8*bucket {
			t.Fatalf("rank %d sends %.1f a second on a bucket of %v, which is neither within it nor over it", rank, rate, bucket)
		}
		if 1000 <= month && month <= 100_000 {
			small++
		}
		if 60*rate > month {
			spentInAMinute++
		}
	}
	if tight < 2380 || tight > 2420 || small < 11_900 || small > 12_100 || spentInAMinute < 100 || spentInAMinute > small/10 {
		t.Errorf("%d tenants exceed their buckets, and %d have small months, of which %d are spent in a minute", tight, small, spentInAMinute)
	}
	own := slices.DeleteFunc(d.Limits(), func(c *tollgatev1.Change) bool { return c.GetPutLimit() == nil })
	if err := policy.Validate(own); err != nil || len(own) != 3+tight+small {
		t.Errorf("%d limits are put: %v", len(own), err)
	}
}
