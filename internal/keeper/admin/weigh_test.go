package admin

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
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

// withStore returns a service that has a store and no log, and a function that applies a command to that store.
func withStore(t *testing.T) (*Service, func(*nodev1.Command)) {
	state, err := store.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { state.Close() })
	index, now := uint64(0), time.Now().UnixMilli()
	return New(Config{Store: state, Clock: clock.New(time.Second), Metrics: prometheus.NewRegistry()}), func(c *nodev1.Command) {
		index++
		payload, _ := proto.Marshal(c)
		results, err := state.Apply([]replog.Entry{{Index: index, Time: now, Settled: now, Payload: payload}}, &nodev1.Position{History: 1, Index: index, Time: now})
		if err != nil || results[0].(store.Result).Refusal != nil {
			t.Fatal(results, err)
		}
	}
}

func editOf(changes ...*v1.Change) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: changes}}}
}

func TestARevocationDoesNotWaitForTheLineOfTurnsToShorten(t *testing.T) {
	s, apply := withStore(t)
	for range 2 {
		apply(&nodev1.Command{Kind: &nodev1.Command_AdmitNanos{AdmitNanos: int64(12 * time.Second)}})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if !s.awaitShortLine(ctx, &write{command: editOf(&v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: new(v1.KeyRef)}})}) {
		t.Error("it waited")
	}
}

// An edit of one plan cannot be sent in parts, so it is not refused for its cost. Its turn must be as long as that cost all the same.
func TestAnEditOfAHugePlanIsAdmittedAndChargedInFull(t *testing.T) {
	s, apply := withStore(t)
	plan := &v1.Plan{Id: "p"}
	put := editOf(&v1.Change{Kind: &v1.Change_PutPlan{PutPlan: plan}})
	apply(put)
	var tenants []*v1.Change
	for n := range 24_000 {
		tenants = append(tenants, &v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: fmt.Sprint(n), Plan: &plan.Id}}})
	}
	apply(editOf(tenants...))
	for n := range 96 { // staged slots count, and one step of staging makes few accounts
		plan.Limits = append(plan.Limits, &v1.Limit{Name: fmt.Sprint(n), Limit: 1, WindowSeconds: 1})
	}
	apply(&nodev1.Command{Kind: &nodev1.Command_StagePlan{StagePlan: plan}})
	plan.Limits = nil
	if cost, err := s.cost(put); err != nil || cost <= maxCost {
		t.Errorf("an edit of 2.3 million accounts costs %v: %v", cost, err)
	}
}
