package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// weighs sends a caller's edit of a rule that is not Cedar, and reports whether the keeper has gone to the work of finding that out.
func (s *Service) weighs(ctx context.Context, who caller) bool {
	change := &v1.Change{Kind: &v1.Change_PutRule{PutRule: &v1.Rule{Tenant: "a", Id: "r", Cedar: "not Cedar"}}}
	command := &nodev1.Command{Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: []*v1.Change{change}}}}
	_, err := s.weigh(context.WithValue(ctx, callerKey{}, who), &write{command: command})
	return connect.CodeOf(err) == connect.CodeInvalidArgument
}

// An edit that is refused never reaches the queue, so only the charge for weighing it can hold a flood of them back.
func TestATenantsEditsAreWeighedOnlyAtItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, withinRate = 200, 113 // a burst of 160 ms and a second's 64 ms, at 2 ms each
		s := New(Config{Store: new(store.Store), Metrics: prometheus.NewRegistry()})
		var weighed atomic.Int32
		var senders sync.WaitGroup
		defer senders.Wait()
		for range flood {
			senders.Go(func() {
				if s.weighs(t.Context(), caller{role: roleTenant, tenant: "a"}) {
					weighed.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		if synctest.Wait(); weighed.Load() == 0 || weighed.Load() > withinRate {
			t.Errorf("%d of %d edits were weighed in a second", weighed.Load(), flood)
		}
	})
}

func TestTenantsEditsAreWeighedOnOnlyHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Store: new(store.Store), Metrics: prometheus.NewRegistry()})
		var release func()
		for other := range max(procs.Most()/2, 1) {
			var err error
			if release, err = s.pools.tenants.validations.Acquire(t.Context(), string(rune(other))); err != nil {
				t.Fatal(err)
			}
		}
		weighed := make(chan bool, 1)
		go func() { weighed <- s.weighs(t.Context(), caller{role: roleTenant, tenant: "a"}) }()
		if synctest.Wait(); len(weighed) > 0 {
			t.Error("a tenant's edit was weighed while other tenants had half of the cores")
		}
		if !s.weighs(t.Context(), caller{role: roleAdmin}) {
			t.Error("an operator's edit was not")
		}
		if release(); !<-weighed {
			t.Error("it was not weighed once a core was free")
		}
	})
}
