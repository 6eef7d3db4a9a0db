package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAllTenantsRulesTogetherWeighOnlySoMuch(t *testing.T) {
	t.Parallel()
	const heavy = 100_000_000
	r := open(t, vfs.NewMem())
	r.saves(editOfEach(0, 30, `{"putTenant":{"id":"t%d"}}`))
	rule := func(tenant int, id string, weight int) *nodev1.Command {
		return edit("", `{"putRule":{"tenant":"t%d","id":%q,"weight":%d}}`, tenant, id, weight)
	}
	// saved sends a tenant's own edit.
	saved := func(tenant int, id string, weight int) bool {
		c := by(&nodev1.Author{Tenant: fmt.Sprint("t", tenant)}, rule(tenant, id, weight))
		return r.do(c).Refusal == nil
	}
	full := 0
	for full < 20 && saved(full, "r", heavy) {
		full++
	}
	must(t, r.load()) // as after a restart
	if full != allWeightForLarge/heavy || r.RuleWeight() != allWeightForLarge || saved(0, "more", 1) {
		t.Fatalf("%d tenants have saved a weight of %d", full, r.RuleWeight())
	}
	if !saved(29, "r", smallWeight) || saved(29, "more", 1) || !saved(0, "r", heavy) || !saved(0, "r", heavy-1) {
		t.Error("a small tenant must have some room, and a large one must be able to replace a rule")
	}
	for tenant := full; tenant < 22; tenant++ {
		r.saves(rule(tenant, "an operator's", heavy))
	}
	if saved(28, "r", 1) {
		t.Errorf("a tenant can add to a weight of %d", r.RuleWeight())
	}
	r.saves(editOfEach(0, full, `{"deleteRule":{"tenant":"t%d","id":"r"}}`))
	if !saved(0, "r", heavy) {
		t.Error("deleting rules makes no room")
	}
}
