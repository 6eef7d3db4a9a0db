package policy

import (
	"slices"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAProfileCanHaveTheScopesOfAnEarlierOne(t *testing.T) {
	p, former := New(Sizes{}), make([]byte, IDSize)
	if err := p.Apply(&nodev1.Update{Version: 1, Profiles: []*nodev1.Profile{
		{Number: 1, Tenant: "a", Scopes: []string{"pay", "read"}},
		{Number: 2, Tenant: "a", FormerIds: former},
		{Number: 3, Tenant: "a", FormerIds: former, ScopesOf: 1},
	}}); err != nil {
		t.Fatal(err)
	}
	v := p.view.Load()
	if got := v.traits[v.profiles[3].traits]; !slices.Equal(got.scopes, []string{"pay", "read"}) || got.former != string(former) {
		t.Errorf("it has %q", got)
	}
	if p.Apply(&nodev1.Update{Version: 2, Profiles: []*nodev1.Profile{{Number: 4, Tenant: "a", ScopesOf: 4}}}) == nil {
		t.Error("a profile that refers to itself is taken")
	}
}
