package manifest

import (
	"maps"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Prune finds what files made and no file now describes. It returns the wanted tenants, together with each that
// has lost its file, as that is to be left. It also returns the steps that delete issuers and plans.
func Prune(filed []*tollgatev1.Filed, have Manifest, state func(tenant string) *State, want Manifest) (tenants []State, issuers, plans []Step) {
	if len(filed) == 0 {
		return want.Tenants, nil, nil
	}
	described := map[string]bool{}
	for _, name := range want.names() {
		described[name] = true
	}
	gone := map[string]bool{} // as names has them, and "rule TENANT\x00ID" and "limit TENANT\x00NAME"
	orphans := map[string]bool{}
	for _, f := range filed {
		switch f := f.GetKind().(type) {
		case *tollgatev1.Filed_Plan:
			gone["plan "+f.Plan] = !described["plan "+f.Plan]
		case *tollgatev1.Filed_Issuer:
			gone["issuer "+f.Issuer] = !described["issuer "+f.Issuer]
		case *tollgatev1.Filed_Tenant:
			gone["tenant "+f.Tenant], orphans[f.Tenant] = true, true
		case *tollgatev1.Filed_Rule:
			gone["rule "+f.Rule.Tenant+"\x00"+f.Rule.Id], orphans[f.Rule.Tenant] = true, true
		case *tollgatev1.Filed_Limit:
			gone["limit "+f.Limit.Tenant+"\x00"+f.Limit.Name], orphans[f.Limit.Tenant] = true, true
		}
	}
	for _, s := range want.Tenants {
		delete(orphans, s.ID)
	}
	tenants = slices.Clone(want.Tenants)
	for id := range maps.Keys(orphans) {
		tenants = append(tenants, state(id).without(gone))
	}
	slices.SortFunc(tenants, func(a, b State) int { return strings.Compare(a.ID, b.ID) })
	for _, i := range have.Issuers {
		if name := "issuer " + i.Id; gone[name] {
			issuers = append(issuers, Step{Name: name, Old: DescribeIssuer(i), Change: &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteIssuer{DeleteIssuer: &tollgatev1.IssuerRef{Id: i.Id}}}})
		}
	}
	for _, p := range have.Plans {
		if name := "plan " + p.Id; gone[name] {
			plans = append(plans, Step{Name: name, Old: DescribePlan(p), Change: &tollgatev1.Change{Kind: &tollgatev1.Change_DeletePlan{DeletePlan: &tollgatev1.PlanRef{Id: p.Id}}}})
		}
	}
	return tenants, issuers, plans
}

// without returns what is to be left of a tenant that has lost its file. No tenant can be deleted, so one that files made
// stops allowing by default and being anonymous. It keeps its plan's limits, unless that plan goes too.
func (s State) without(gone map[string]bool) State {
	s.Rules = slices.DeleteFunc(slices.Clone(s.Rules), func(r *tollgatev1.Rule) bool { return r.ByTenant || gone["rule "+s.ID+"\x00"+r.Id] })
	s.Limits = slices.DeleteFunc(slices.Clone(s.Limits), func(l *tollgatev1.Limit) bool { return gone["limit "+s.ID+"\x00"+l.Name] })
	if old := s.Tenant; old != nil && gone["tenant "+s.ID] {
		if s.Tenant = (&tollgatev1.Tenant{Id: s.ID}); gone["plan "+old.GetPlan()] {
			s.Tenant.Plan = new("")
		}
	}
	return s
}
