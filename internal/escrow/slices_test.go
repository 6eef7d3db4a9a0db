package escrow

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestACallThatRunsASliceLowDoesNotWaitForTheLock(t *testing.T) {
	s, bill := NewSlices(0), new(Bill)
	limits := []*policy.Limit{{Tenant: "acme", Name: "api", Units: fuzzLimit, WindowSeconds: 60, Cost: 1}}
	s.Connect(Near)
	s.Expect(limits[0], fuzzNow)
	s.Receive(&nodev1.Grants{Seq: s.Wants(fuzzNow).Seq, Units: []int64{1}, Elsewhere: []int64{9}, Supply: []nodev1.Supply{0}}, fuzzNow)

	s.mu.Lock()
	for _, want := range []policy.Reason{policy.Allowed, policy.QuotaUnavailable} {
		if s.Charge(limits, fuzzNow, false, bill); bill.Reason != want {
			t.Errorf("got %v, want %v", bill.Reason, want)
		}
	}
	s.mu.Unlock()
	if w := s.Wants(fuzzNow).GetWants(); len(w) != 1 || !w[0].More || w[0].Need != 1 {
		t.Errorf("the keeper is told %v", w)
	}
}
