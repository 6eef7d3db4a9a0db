package policy

import (
	"fmt"
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Two of a tenant's forbids match a call. With 100 others that no index tells apart, which is the control, and with 3,000,
// every gate must name the one whose id sorts first.
func TestEveryGateNamesTheFirstRuleThatForbids(t *testing.T) {
	checkFirstForbid(t, "/", "context has amount && context.amount == %d", 100, 3000)
}

func TestEveryGateNamesTheFirstRuleThatForbidsAmongRulesThatTakeTooLong(t *testing.T) {
	checkFirstForbid(t, "/"+strings.Repeat("a", 8000), `!context.session && resource.path like "*aaaaaaaaaaaaaaaa%d*"`, 3000)
}

func checkFirstForbid(t *testing.T, path, otherCondition string, counts ...int) {
	key := []byte("a key")
	id := HashKey(key)
	call := &Call{Key: key, Method: []byte("POST"), URI: []byte(path), IP: []byte("192.0.2.1")}
	forbid := func(id, condition string) *tollgatev1.Change {
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: &tollgatev1.Rule{Tenant: "acme", Id: id, Cedar: "forbid (principal, action, resource) when { " + condition + " };"}}}
	}
	for _, others := range counts {
		changes := []*tollgatev1.Change{
			{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "acme"}}}, forbid("a", "!context.session"), forbid("b", "!context.session"),
		}
		for i := range others {
			changes = append(changes, forbid(fmt.Sprint("other-", i), fmt.Sprintf(otherCondition, i)))
		}
		named := map[string]int{}
		for range 60 { // gates
			p := New(Sizes{})
			err := p.Apply(&nodev1.Update{
				Version: 1, Changes: changes, Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}},
				Keys: &nodev1.Keys{Ids: id[:], Profiles: []uint32{1}, Expiries: []uint32{0}},
			})
			if err != nil {
				t.Fatal(err)
			}
			var v Verdict
			if p.Decide(call, 1e18, &v); v.Reason == Overloaded { // as a gate does
				p.DecideSlowly(call, 1e18, &v)
			}
			named[string(v.Rule)]++
			p.Close()
		}
		if named["a"] != 60 {
			t.Errorf("beside %d other rules, 60 gates at one version name these rules: %v", others, named)
		}
	}
}
