package store

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// homesOf returns the declared home of each of a tenant's accounts, by the name of its limit.
func (r *rig) homesOf(tenant string) map[string]string {
	homes := map[string]string{}
	for name, a := range r.accounts(tenant) {
		homes[name] = a.Home
	}
	return homes
}

// A keeper that restarts after every entry must agree.
func TestAccountsHaveTheirTenantsHomeOrElseThePlans(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, restarted := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		do := func(c *nodev1.Command) bool {
			e := r.entry(c)
			restarted.apply(e)
			restarted.view(func(v *View) { restarted.book = v.loadBook() })
			return r.apply(e)[0].(Result).Refusal == nil
		}
		do(edit("", `{"putTenant":{"id":"t0"}}, {"putTenant":{"id":"t1"}}`))
		homes, plans := map[string]string{}, map[string]string{} // of tenants and plans; of tenants
		for range rapid.IntRange(1, 20).Draw(t, "edits") {
			var changes []string
			for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 8), 1, 4).Draw(t, "kinds") {
				home := rapid.SampledFrom([]string{``, `"home":"",`, `"home":"east",`, `"home":"west",`}).Draw(t, "home")
				change := drawPlanChange(t, kind)
				if kind <= 5 {
					change = strings.Replace(change, `"id"`, home+`"id"`, 1)
				}
				changes = append(changes, change)
			}
			c := edit("", "%s", strings.Join(changes, ","))
			if !do(c) {
				continue
			}
			for _, change := range c.GetEdit().Changes {
				if plan := change.GetPutPlan(); plan != nil {
					homes[plan.Id] = plan.Home
				}
				if put := change.GetPutTenant(); put != nil && put.Home != nil {
					homes[put.Id] = *put.Home
				}
				if put := change.GetPutTenant(); put != nil && put.Plan != nil {
					plans[put.Id] = *put.Plan
				}
			}
			for _, tenant := range []string{"t0", "t1", "t2"} {
				want := homes[tenant]
				if want == "" {
					want = homes[plans[tenant]]
				}
				for limit, got := range r.homesOf(tenant) {
					if got != want {
						t.Fatalf("after %s, the limit %s of %s has the home %q, and not %q", changes, limit, tenant, got, want)
					}
				}
			}
		}
		if !bytes.Equal(r.dump(), restarted.dump()) {
			t.Fatalf("the keepers differ:\n%s\n%s", r.rows(), restarted.rows())
		}
	})
}

func TestALimitIsBornAtAHomeThatItsEditPutsAfterIt(t *testing.T) {
	r := openDealt(t)
	r.saves(putTenant("t"))
	r.saves(edit("", `{"putLimit":{"tenant":"t","name":"daily","limit":100,"windowSeconds":86400}}, {"putTenant":{"id":"t","home":"b"}}`))
	if s := r.book.Book().Statement(1, book.Period(86400).At(book.Time(r.time))); s.Holdings[1].Base != 84 {
		t.Errorf("its first window has the shares %+v", s.Holdings)
	}
}

func TestALargePlansTenantsFollowItsHomeInSteps(t *testing.T) {
	t.Parallel()
	const tenants = 3 * homesInStep
	r := open(t, vfs.NewMem())
	r.saves(edit("", planOfOne, 10))
	r.putOnPlan("pro", 0, tenants)
	atHome := func() (n int) {
		for id := uint32(1); id < r.book.NextID(); id++ {
			if accountIn(r.book.Book(), id).Home != "" {
				n++
			}
		}
		return n
	}
	r.saves(edit("", `{"putPlan":{"id":"pro","home":"east","limits":[{"name":"api","limit":10,"windowSeconds":1}]}}`))
	if n := atHome(); n == 0 || n > homesInStep {
		t.Errorf("the edit's own entry moved %d accounts", n)
	}
	r.saves(edit("", `{"putTenant":{"id":"t999","home":"west"}}`))
	if got := r.homesOf("t999")["api"]; got != "west" {
		t.Errorf("a tenant's own home waited for the plan's: it is %q", got)
	}
	for range 10 {
		r.pass(tidyEvery)
	}
	if n, due := atHome(), r.head.Load().HomesDue; n != tenants || due != 0 || r.homesOf("t999")["api"] != "west" {
		t.Errorf("%d accounts have a home, more are due at %d, and t999 has %v", n, due, r.homesOf("t999"))
	}
}

func TestAGateFollowsAnEditThatChangesALimitAndClearsItsHome(t *testing.T) {
	const limit = `"name":"api","limit":100,"windowSeconds":60`
	for name, changes := range map[string][2]string{
		"a move to a plan with no home": {`{"putTenant":{"id":"t","plan":"homed"}}`, `{"putTenant":{"id":"t","plan":"plain"}}`},
		"an own limit": {
			`{"putTenant":{"id":"t","home":"a"}}, {"putLimit":{"tenant":"t",` + limit + `}}`,
			`{"putTenant":{"id":"t","home":""}}, {"putLimit":{"tenant":"t",` + limit + `}}`,
		},
	} {
		r := open(t, vfs.NewMem())
		r.saves(edit("", `{"putPlan":{"id":"homed","home":"a","limits":[{%s}]}}, {"putPlan":{"id":"plain","limits":[{%[1]s}]}}`, limit))
		gate := r.follower()
		for i, change := range changes {
			r.saves(edit("", "%s", change))
			gate.catchUp()
			if declared := gate.account(1).Home != ""; declared != (i == 0) {
				t.Errorf("%s: after edit %d, that the gate knows of a home is %v", name, i, declared)
			}
		}
	}
}
