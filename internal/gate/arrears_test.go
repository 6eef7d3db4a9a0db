package gate

import (
	"sync"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAShadowCountsEveryCallThatItAllows(t *testing.T) {
	const calls = 100
	allowAll := func(b bench) {
		for range calls {
			b.callTaking(policy.Allowed, 0, hop.Timeout)
		}
	}
	// whileOwnerIsOut lets every lease run out, and has some gates allow calls before the owner has a new one.
	whileOwnerIsOut := func(r *region, gates ...bench) {
		time.Sleep(2 * time.Second)
		for _, b := range gates {
			b.prove(1, 11, 0)
		}
		allowAll(gates[0])
		r.wantSpent(0, 0)
	}
	ownerReturns := func(r *region) {
		r.owner.prove(1, r.owner.mirror.version(), 0)
		r.owner.beginCounting()
		time.Sleep(time.Second)
	}
	perKey := func() *tollgatev1.Limit { return &tollgatev1.Limit{Shadow: true, Per: "key", Scope: "region"} }
	wantCounted := func(r *region) {
		subject, _ := policy.ParseSubject(perKey(), policy.HashKey([]byte(testKey)).String())
		if spent, _, _ := r.owner.quota.Subjects().Look(1, subject, r.owner.Now()); spent != calls {
			r.front.Errorf("%d of %d calls were counted", spent, calls)
		}
	}
	for name, test := range map[string]struct {
		limit *tollgatev1.Limit
		play  func(*region)
	}{
		"at a front that no gate answers": {&tollgatev1.Limit{Shadow: true}, func(r *region) {
			whileOwnerIsOut(r, r.front)
			ownerReturns(r)
			r.wantSpent(calls, 0)
		}},
		"but not in a later window": {&tollgatev1.Limit{Shadow: true}, func(r *region) {
			time.Sleep(r.front.openWindow().End.Sub(account.TimeOf(r.front.Now().Wall)) - 3*time.Second)
			whileOwnerIsOut(r, r.front)
			time.Sleep(2 * time.Second)
			ownerReturns(r)
			r.wantSpent(0, 0)
		}},
		"of a subject, at a gate that does not count it": {perKey(), func(r *region) {
			whileOwnerIsOut(r, r.second)
			ownerReturns(r)
			wantCounted(r)
		}},
		"and where that gate stands in for a front's owner": {perKey(), func(r *region) {
			whileOwnerIsOut(r, r.front, r.second)
			ownerReturns(r)
			wantCounted(r)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				r := newRegion(t, test.limit)
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				for _, b := range []bench{r.front, r.owner, r.second} {
					running.Go(func() { b.payArrears(t.Context()) })
				}
				if test.play(r); r.front.arrears.calls.Load()+r.owner.arrears.calls.Load()+r.second.arrears.calls.Load() != 0 {
					t.Error("calls are still owed")
				}
			})
		})
	}
}

func TestArrearsAreBounded(t *testing.T) {
	ar := newArrears()
	for i := range mostDebts + 1 {
		ar.add(debt{epoch: uint64(i)})
	}
	if ar.add(debt{}); ar.calls.Load() != mostDebts+1 || ar.dropped.Load() != 1 {
		t.Errorf("%d calls are owed, and %d were dropped", ar.calls.Load(), ar.dropped.Load())
	}
}
