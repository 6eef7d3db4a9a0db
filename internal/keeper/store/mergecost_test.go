package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
)

// One more rule for each of many large tenants can make a gate rewrite all of their rules in one update.
func TestAnOperatorsEditOfManyLargeTenantsIsChargedForTheirMerges(t *testing.T) {
	const tenants, weight = 100, 4 << 20
	r := open(t, vfs.NewMem())
	ruleForEach := func(id string, weight uint32, tenants int) *nodev1.Command {
		e := new(nodev1.Edit)
		for i := range tenants {
			rule := &tollgatev1.Rule{Tenant: fmt.Sprint(i), Id: id, Weight: weight}
			e.Changes = append(e.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
		}
		return &nodev1.Command{Author: new(nodev1.Author), Kind: &nodev1.Command_Edit{Edit: e}}
	}
	cost := func(c *nodev1.Command) (cost time.Duration) {
		r.view(func(v *View) { cost = Cost(c) + v.StateCost(c, time.Hour) })
		return cost
	}
	for i := range tenants {
		r.saves(putTenant(fmt.Sprint(i)))
	}
	r.saves(ruleForEach("small", 1000, tenants))
	if got := cost(ruleForEach("new", 1000, tenants)); got > 10*time.Millisecond {
		t.Errorf("an edit of %d small tenants is charged %v", tenants, got)
	}
	r.saves(ruleForEach("large", weight, tenants))
	if got, least := cost(ruleForEach("new", 1000, tenants)), (tenants-1)*compiler.Weight(weight).MergeTime(1); got < least {
		t.Errorf("an edit of %d large tenants is charged %v, and their merges may take over %v", tenants, got, least)
	}
	if got := cost(ruleForEach("new", 1000, 1)); got > time.Millisecond {
		t.Errorf("an edit of one large tenant is charged %v, so it no longer goes at once", got)
	}
}
