package usage

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/internal/policy"
)

func allowedCalls(tenants int) []policy.Verdict {
	calls := make([]policy.Verdict, tenants)
	for i := range calls {
		calls[i] = policy.Verdict{Reason: policy.Allowed, Tenant: fmt.Sprint(i), TenantNumber: uint32(i)}
	}
	return calls
}

func TestHurriedDrainsFindEveryCall(t *testing.T) {
	const tenants, writers, rounds = 40_000, 4, 5
	now, calls, m := Hour(500_000).Start().UnixNano(), allowedCalls(tenants), new(Meter)
	got := map[string]uint64{}
	drain := func() {
		m.drain(now, false, oneByOne(func(_ Hour, tenant string, tally *Tally) { got[tenant] += tally.Counts().Allowed }))
	}
	var counting sync.WaitGroup
	for range writers {
		counting.Go(func() {
			for i := range tenants * rounds {
				m.Count(&calls[i%tenants], now)
			}
		})
	}
	for range 50 {
		drain()
	}
	counting.Wait()
	m.Count(&policy.Verdict{Reason: policy.Allowed, Tenant: "last", TenantNumber: tenants}, now) // or the hour might pass for idle
	drain()
	for _, call := range calls {
		if got[call.Tenant] != writers*rounds {
			t.Fatalf("tenant %s has %d calls", call.Tenant, got[call.Tenant])
		}
	}
}

// A fifth of the tenants have called.
func BenchmarkHurriedDrain(b *testing.B) {
	now, calls, m := Hour(500_000).Start().UnixNano(), allowedCalls(120_000), new(Meter)
	for b.Loop() {
		b.StopTimer()
		for range len(calls) / 5 {
			m.Count(&calls[rand.N(len(calls))], now)
		}
		b.StartTimer()
		m.drain(now, false, func([]Taken) {})
	}
}
