package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/policy"
)

// withLargeTenants returns a store whose tenants are on a plan, and have 2 MB of limits each.
func withLargeTenants(t *testing.T, tenants int) *rig {
	r := open(t, vfs.NewMem())
	r.saves(planOf("p", 0))
	r.saves(editOfEach(0, tenants, `{"putTenant":{"id":"t%d","plan":"p"}}`))
	c := editOfEach(0, int(limitKind.most), `{"putLimit":{"name":"l%d","limit":1,"windowSeconds":1,"pathPrefix":"`+longPrefix+`"}}`)
	for n := range tenants {
		for _, change := range c.GetEdit().Changes {
			change.GetPutLimit().Tenant = fmt.Sprint("t", n)
		}
		r.saves(c)
	}
	return r
}

func TestTheLimitsThatGatesMustCopyAreChargedForOrSweptInSteps(t *testing.T) {
	t.Parallel()
	const tenants, megabytes = 12, 24
	r := withLargeTenants(t, tenants)
	for _, change := range []string{`{"suspendTenant":{"id":"t%d"}}`, `{"deleteRule":{"tenant":"t%d","id":"r"}}`, `{"deleteLimit":{"tenant":"t%d","name":"none"}}`} {
		if cost := r.estimate(editOfEach(0, tenants, change)); cost < megabytes*time.Millisecond {
			t.Errorf("%s costs only %v", change, cost)
		}
	}
	if cost := r.estimate(editOfEach(0, tenants, `{"putKey":{"tenant":"t%d"}}`)); cost > time.Millisecond {
		t.Errorf("keys, for which no limit is copied, cost %v", cost)
	}

	put := planOf("p", 1)
	if refusal := r.do(put).Refusal; refusal == nil || refusal.Kind != Unstaged {
		t.Fatalf("a new limit for them all got %v", refusal)
	}
	var step Result
	if fed := r.accountsFed(func() { step = r.saves(stage(put)) }); fed == 0 || fed == tenants || step.Left != 1 {
		t.Errorf("a step of staging visited %d of the tenants, and says that %d more are needed", fed, step.Left)
	}
	r.saves(stage(put))
	r.saves(put)
}

func TestAnEditIsNotChargedForASweepThatStagingWillDo(t *testing.T) {
	t.Parallel()
	const plans, each = 6, inlineAccounts + 1
	r := open(t, vfs.NewMem())
	plansOf := func(limits int) string {
		return joined(0, plans, `{"putPlan":{"id":"p%d","limits":[`+joined(0, limits, `{"name":"l%d","limit":9,"windowSeconds":1}`)+`]}}`)
	}
	r.saves(edit("", "%s", plansOf(policy.MaxPlanLimits-1)))
	for n := range plans {
		r.view(func(v *View) { // its tenants' accounts have no bearing on the estimate
			row := v.plan(fmt.Sprint("p", n))
			row.Tenants = each
			value, err := proto.Marshal(row)
			must(t, err)
			must(t, r.db.Set(planRow(row.Plan.Id), value, pebble.NoSync))
		})
	}
	if cost := r.estimate(edit("", "%s", plansOf(policy.MaxPlanLimits))); cost > maxCost/4 {
		t.Errorf("one more limit for each plan costs %v", cost)
	}
}
