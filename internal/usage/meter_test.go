package usage

import (
	"fmt"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

func TestALineFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(line{}); size != 64 {
		t.Error(size)
	}
}

func TestEveryCallIsDrainedOnceInTheHourOfItsDecision(t *testing.T) {
	const tenants, writers, rounds = 3000, 4, 10
	edge := Hour(500_000).Start().UnixNano()
	var meters Meters
	m := meters.New()
	var counting sync.WaitGroup
	for range writers {
		counting.Go(func() {
			for i := range tenants * rounds {
				v := &policy.Verdict{Tenant: fmt.Sprint(i % tenants), TenantNumber: uint32(i % tenants), Cost: uint32(i%2) * policy.MaxCost}
				for v.Reason = range policy.Reason(policy.Reasons) {
					m.Count(v, edge-1)
				}
				v.Reason = policy.Allowed
				m.Count(v, edge)
			}
		})
	}
	got := map[string]Counts{}
	drain := func() {
		meters.Drain(clock.Instant{Mono: time.Second, Wall: edge - 1}, func(hour Hour, tenant string, tally *Tally) {
			c := got[fmt.Sprint(tenant, "@", hour)]
			c.Add(tally.Counts())
			got[fmt.Sprint(tenant, "@", hour)] = c
		})
	}
	meters.New() // as a snapshot would, while the old policy's calls are still being counted
	for range 20 {
		drain()
	}
	counting.Wait()
	drain()

	var want Counts
	for r := range policy.Reason(policy.Reasons) {
		if r != policy.BadRequest && r != policy.KeyUnknown { // these never name a tenant
			const n = writers * rounds
			want.Add(map[string]Counts{"allow": {Allowed: n}, "deny": {Denied: n}, "limit": {Limited: n}}[r.Decision()])
		}
	}
	for i := range tenants {
		want.Extra = uint64(i%2) * want.Allowed * (policy.MaxCost - 1)
		if before, after := got[fmt.Sprint(i, "@499999")], got[fmt.Sprint(i, "@500000")]; before != want || after != (Counts{Allowed: want.Allowed, Extra: want.Extra}) {
			t.Fatalf("tenant %d has %+v and then %+v; want %+v first", i, before, after, want)
		}
	}
}

func TestARankingKeepsTheMostRefused(t *testing.T) {
	var r Ranking
	for i := range 101 {
		r.Offer(fmt.Sprint(i*37%101), &Tally{calls: [len(counted)]uint32{1000, uint32(i * 37 % 101)}})
	}
	list := MostRefused(r.List())
	for i, tenant := range list {
		if tenant.Tenant != fmt.Sprint(100-i) || len(tenant.Reasons) != 1 || tenant.Reasons["limit_reached"] != uint64(100-i) || len(list) != MostRefusedSize {
			t.Fatal(list)
		}
	}
}

func FuzzReadRows(f *testing.F) {
	f.Add(AppendRow(AppendRow(nil, "acme", Counts{1, 2, 1 << 40, 3, 4}), "globex", Counts{}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, rows []byte) {
		var again []byte
		if ReadRows(rows, func(tenant []byte, c Counts) { again = AppendRow(again, string(tenant), c) }) == nil && len(again) > len(rows) {
			t.Errorf("read %x from %x", again, rows)
		}
	})
}

// BenchmarkCount counts the calls of 120,000 tenants in batches, as a gate does, with none of them busier than another.
func BenchmarkCount(b *testing.B) {
	m := new(Meter)
	b.RunParallel(func(pb *testing.PB) {
		var batch [policy.MaxBatch]policy.Verdict
		for n, i := uint32(uintptr(unsafe.Pointer(pb))), 0; pb.Next(); i++ {
			if i%len(batch) == 0 {
				for j := range batch {
					n = n*1664525 + 1013904223
					batch[j].Reason, batch[j].Tenant, batch[j].TenantNumber = policy.Allowed, "acme", n>>8%120_000
					m.Prefetch([]*policy.Verdict{&batch[j]}, 0)
				}
			}
			m.Count(&batch[i%len(batch)], 0)
		}
	})
}

func TestThePreparedTenantsFirstCallsAllocateNothing(t *testing.T) {
	m, v := new(Meter), &policy.Verdict{Tenant: "acme", Reason: policy.Allowed}
	m.Prepare(3*chunkTenants + 1)
	allocations := testing.AllocsPerRun(3, func() { // and once before those
		m.Count(v, 0)
		v.TenantNumber += chunkTenants
	})
	if allocations != 0 {
		t.Errorf("%v allocations a call", allocations)
	}
}

// A gate decides a call in the last seconds of January, and is paused before it reports that.
func TestAPausedGateBillsACallInItsOwnHour(t *testing.T) {
	decided := time.Date(2027, 1, 31, 23, 59, 50, 0, time.UTC)
	for _, pause := range []time.Duration{time.Second, 40 * time.Minute, 30 * time.Hour, 31 * time.Hour} {
		var m Meter
		for _, at := range []time.Time{decided, decided.Add(pause + time.Minute)} {
			m.Count(&policy.Verdict{Reason: policy.Allowed, Tenant: "acme", TenantNumber: 1}, at.UnixNano())
			var billed time.Time
			m.Drain(at.Add(pause).UnixNano(), func(hour Hour, _ string, _ *Tally) { billed = hour.Start() })
			if !billed.Equal(at.Truncate(time.Hour)) {
				t.Errorf("after a pause of %v, a call of %v is billed in the hour of %v", pause, at, billed)
			}
		}
	}
}

// The first call of February comes while a drain is under way. Its line last had a call two hours ago, or at a quiet gate weeks ago.
func TestACallThatADrainOvertakesIsBilledInItsOwnHour(t *testing.T) {
	edge := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	for _, before := range []time.Duration{2 * time.Hour, 20 * 24 * time.Hour} {
		var m Meter
		count := func(at time.Time, tenant string, number uint32) {
			m.Count(&policy.Verdict{Reason: policy.Allowed, Tenant: tenant, TenantNumber: number}, at.UnixNano())
		}
		count(edge.Add(-before), "globex", 2)
		m.Drain(edge.Add(-before).UnixNano(), func(Hour, string, *Tally) {})

		var billed []time.Time
		visit := func(hour Hour, tenant string, _ *Tally) {
			if tenant == "acme" {
				count(edge, "globex", 2)
			} else {
				billed = append(billed, hour.Start())
			}
		}
		count(edge.Add(-time.Second), "acme", 1)
		m.Drain(edge.UnixNano()-1, visit)
		m.Drain(edge.Add(2*time.Second).UnixNano(), visit)
		if len(billed) != 1 || !billed[0].Equal(edge) {
			t.Errorf("a call of %v is billed in the hours of %v", edge, billed)
		}
	}
}
