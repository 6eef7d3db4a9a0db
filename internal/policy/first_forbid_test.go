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

// No index looks through a negation, even a double one.
func TestEveryGateNamesTheFirstRuleThatForbidsAmongRulesThatTakeTooLong(t *testing.T) {
	checkFirstForbid(t, "/"+strings.Repeat("a", 8000), `!context.session && !(!(resource.path like "*aaaaaaaaaaaaaaaa%d*"))`, 3000)
}

// Two gates have the same rules, and too many to sort. One was sent the forbid that matches by itself, and so tries it first.
// The other was sent it with a hundred more, as in the last part of a snapshot, and tries it late.
func TestEveryGateGivesOneAnswerAmongTooManyRulesToSort(t *testing.T) {
	const many, more = 17_000, 100
	key := []byte("a key")
	id := HashKey(key)
	call := &Call{Key: key, Method: []byte("POST"), URI: []byte("/" + strings.Repeat("a", 8000)), IP: []byte("192.0.2.1")}
	var changes []*tollgatev1.Change
	for i := range many + more {
		changes = append(changes, forbidWhen(fmt.Sprint("other-", i), fmt.Sprintf(`!context.session && !(!(resource.path like "*aaaaaaaaaaaaaaaa%d*"))`, i)))
	}
	changes = append(changes, forbidWhen("a", "!context.session"))
	answer := func(parts ...[]*tollgatev1.Change) string {
		p := New(Sizes{})
		defer p.Close()
		updates := []*nodev1.Update{{
			Changes:  []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "acme"}}}},
			Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}}, Keys: &nodev1.Keys{Ids: id[:], Profiles: []uint32{1}, Expiries: []uint32{0}},
		}}
		for _, part := range parts {
			updates = append(updates, &nodev1.Update{Changes: part})
		}
		for i, u := range updates {
			u.Version = uint64(i + 1)
			if err := p.Apply(u); err != nil {
				t.Fatal(err)
			}
		}
		var v Verdict
		if p.Decide(call, 1e18, &v); v.Reason == Overloaded {
			p.DecideSlowly(call, 1e18, &v)
		}
		return fmt.Sprintf("%v %q", v.Reason, v.Rule)
	}
	one := answer(changes[:many], changes[many:many+more], changes[many+more:])
	if other := answer(changes[:many], nil, changes[many:]); one != other {
		t.Errorf("one gate answers %s, and the other %s", one, other)
	}
}

func forbidWhen(id, condition string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: &tollgatev1.Rule{Tenant: "acme", Id: id, Cedar: "forbid (principal, action, resource) when { " + condition + " };"}}}
}

func checkFirstForbid(t *testing.T, path, otherCondition string, counts ...int) {
	key := []byte("a key")
	id := HashKey(key)
	call := &Call{Key: key, Method: []byte("POST"), URI: []byte(path), IP: []byte("192.0.2.1")}
	for _, others := range counts {
		changes := []*tollgatev1.Change{
			{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "acme"}}}, forbidWhen("a", "!context.session"), forbidWhen("b", "!context.session"),
		}
		for i := range others {
			changes = append(changes, forbidWhen(fmt.Sprint("other-", i), fmt.Sprintf(otherCondition, i)))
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
