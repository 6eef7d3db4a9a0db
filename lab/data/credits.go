package data

import (
	"cmp"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// Adopt deals the members of a group among those of a named tenant, as their children. An empty name leaves them with no parent.
func (d *Set) Adopt(g *Group, name string) (all record.Edits) {
	parents := []string{""}
	if i := slices.IndexFunc(d.Groups, func(g Group) bool { return g.Name == name }); i >= 0 {
		parents = d.Members(&d.Groups[i])
	}
	for i, id := range d.Members(g) {
		all = append(all, putTenant(&tollgatev1.Tenant{Id: id, AllowByDefault: true, Parent: &parents[i%len(parents)]}))
	}
	return all
}

// Grant makes or cancels a grant for each member of a group.
func (d *Set) Grant(g *Group, grant scenario.Grant) (all record.Edits) {
	limit := cmp.Or(grant.Limit, "api")
	for _, id := range d.Members(g) {
		c := new(tollgatev1.Change)
		if grant.Cancel {
			c.Kind = &tollgatev1.Change_CancelGrant{CancelGrant: &tollgatev1.GrantRef{Tenant: id, Limit: limit, Id: grant.ID}}
		} else {
			c.Kind = &tollgatev1.Change_GrantUnits{GrantUnits: &tollgatev1.Grant{Tenant: id, Limit: limit, Id: grant.ID, Units: uint64(grant.Units.Int())}}
		}
		all = append(all, c)
	}
	return all
}
