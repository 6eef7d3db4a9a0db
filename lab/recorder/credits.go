package main

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file adds balances, meters and parents to the random histories. A balance is judged as a window that never ends, whose
// limit is the sum of the grants that stand. The history works that sum out by itself, from the edits that were saved.

const (
	forever      = math.MaxUint32 // that window's length
	parentPrefix = "parent:"
)

type grantName struct{ tenant, limit, id string }

type grant struct {
	units     int64
	version   uint64 // that made it
	cancelled bool
}

type grants map[grantName]*grant

func (all grants) enter(version uint64, changes []*v1.Change) {
	for _, c := range changes {
		if g := c.GetGrantUnits(); g != nil && all[grantName{g.Tenant, g.Limit, g.Id}] == nil {
			made := &grant{version: version}
			if all[grantName{g.Tenant, g.Limit, g.Id}] = made; !g.Withheld {
				made.units = int64(g.Units)
			}
		} else if g := c.GetCancelGrant(); g != nil {
			all[grantName{g.Tenant, g.Limit, g.Id}].cancelled = true
		}
	}
}

// undo cancels the grants that a version made, and not those that it only repeated.
func (all grants) undo(version uint64) {
	for _, g := range all {
		g.cancelled = g.cancelled || g.version == version
	}
}

func (all grants) standing(tenant, limit string) (units int64) {
	for name, g := range all {
		if name.tenant == tenant && name.limit == limit && !g.cancelled {
			units += g.units
		}
	}
	return units
}

// limitsInForce returns all that the tenant's calls pay: its own limits, its plan's, and those of its parent.
func (h *history) limitsInForce() []definition {
	limitsOf := func(tenant, prefix string) []definition {
		var list struct{ Limits []definition }
		h.p.insist(new(Event), "ListLimits", object{"tenant": tenant, "includePlan": true}, &list)
		for i, l := range list.Limits {
			if list.Limits[i].Name = prefix + l.Name; l.Forever {
				list.Limits[i].Limit = h.grants.standing(tenant, l.Name)
			}
		}
		return list.Limits
	}
	var children struct{ Tenants []struct{} }
	if h.grants != nil {
		h.p.insist(new(Event), "ListTenants", object{"parent": h.parent()}, &children)
	}
	if len(children.Tenants) == 0 {
		return limitsOf(h.tenant, "")
	}
	return append(limitsOf(h.tenant, ""), limitsOf(h.parent(), parentPrefix)...)
}

// parent is the one tenant that may be the author's parent. It has no other child.
func (a *author) parent() string { return a.tenant + "-parent" }

// withoutGrants returns limits as an undo must bring them back. It never gives credits.
func withoutGrants(limits []definition) []definition {
	limits = slices.Clone(limits)
	for i := range limits {
		if limits[i].Forever {
			limits[i].Limit = 0
		}
	}
	return limits
}

// showBalance reports whether an answer gives a balance's total as of one of some edits. A gate reads that total as it charges,
// which for a call that waited for its bank is later than the call's version.
func (all editions) showBalance(name string, e *Event) bool {
	return slices.ContainsFunc(all.between(0, e.Got), func(t definition) bool { return t.Forever && t.Name == name && t.Limit == e.Named[name].Limit })
}

// drawGrant returns a grant to a balance that is in force, or now and then the cancellation of one. Without a balance it returns nil.
func (h *history) drawGrant() *v1.Change {
	i := slices.IndexFunc(h.limits, func(t definition) bool { return t.Forever })
	if i < 0 {
		return nil
	}
	tenant := h.tenant
	name, isParents := strings.CutPrefix(h.limits[i].Name, parentPrefix)
	if isParents {
		tenant = h.parent()
	}
	c := h.change(among[protoreflect.Name](h.Rand, "grant_units", "grant_units", "grant_units", "cancel_grant"))
	if g := c.GetGrantUnits(); g != nil {
		g.Tenant, g.Limit = tenant, name
	} else {
		c.GetCancelGrant().Tenant, c.GetCancelGrant().Limit = tenant, name
	}
	return c
}

// said returns what a call has said that it spends of a limit, or zero.
func (t definition) said(e *Event) int64 {
	switch {
	case t.Meter != "" && !t.CostFromAnswer:
		return number(e.Values[t.Meter])
	case t.Meter == "" && t.CostFromCall:
		return number(e.Values["cost"])
	}
	return 0
}

// costHeader returns the Tollgate-Cost of a call's facts.
func costHeader(facts map[string]string) string {
	if facts["tokens"] == "" {
		return facts["cost"]
	}
	return strings.TrimPrefix(facts["cost"]+", tokens="+facts["tokens"], ", ")
}
