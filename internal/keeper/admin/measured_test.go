package admin

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// These commands reach the store as another keeper's would, so this keeper's queue has no estimate of them.
// A tenant earns a fifteenth of the time that passes, which on a starved machine is more than it can spend. So here no time passes.
func TestATenantIsRefusedOnceItsCommandsHaveReallyTakenTooLong(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux measures processor time apart from the clock")
	}
	synctest.Test(t, spendATenantsTime)
}

func spendATenantsTime(t *testing.T) {
	state, err := store.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	s := New(Config{Store: state, Metrics: prometheus.NewRegistry()})
	var index uint64
	apply := func(tenant string, changes ...*v1.Change) {
		index++
		now := time.Now().UnixMilli()
		payload, _ := proto.Marshal(&nodev1.Command{Author: &nodev1.Author{Tenant: tenant, Time: now}, Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: changes}}})
		results, err := state.Apply([]replog.Entry{{Index: index, Time: now, Settled: now, Payload: payload}}, &nodev1.Position{History: 1, Index: index, Time: now})
		if err != nil || results[0].(store.Result).Refusal != nil {
			t.Fatal(err, results)
		}
	}
	putKey := func(n int, replaces string) *v1.Change {
		return &v1.Change{Kind: &v1.Change_PutKey{PutKey: &v1.Key{Id: fmt.Sprintf("%032x", n), Tenant: "a", Replaces: replaces}}}
	}

	// Each rotation searches the tenant's rules, and so steps through the deleted ones.
	first := putKey(1, "")
	litter := []*v1.Change{{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "a"}}}, first}
	for i := range 10_000 {
		litter = append(litter,
			&v1.Change{Kind: &v1.Change_PutRule{PutRule: &v1.Rule{Tenant: "a", Id: fmt.Sprint(i)}}},
			&v1.Change{Kind: &v1.Change_DeleteRule{DeleteRule: &v1.RuleRef{Tenant: "a", Id: fmt.Sprint(i)}}})
	}
	apply("", litter...)
	for took := time.Duration(0); took < 4*fair.TenantBurst; {
		took += procs.TimeOf(func() { apply("a", putKey(2, first.GetPutKey().Id)) })
	}
	if _, err := s.queue.Admit(t.Context(), fair.Write{Class: fair.TenantEdit, Flow: "a", Cost: time.Millisecond}); !errors.Is(err, fair.ErrTooFast) {
		t.Errorf("the tenant's next edit got %v", err)
	}
}
