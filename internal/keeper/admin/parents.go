package admin

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/refusal"
)

// A child is shown how its parent's limits stand, as its callers are in their headers. It is shown nothing else of the parent.

// limitsPaidBy returns a tenant's limits, and then those of its parent that its calls can be charged to.
func (s *Service) limitsPaidBy(tenant string) ([]store.BookedLimit, error) {
	own, err := s.limitsOf(tenant)
	if err != nil {
		return nil, err
	}
	var parents []store.BookedLimit
	err = s.read(func(v *store.View) {
		if parent := v.Tenant(tenant).GetParent(); parent != "" {
			parents = slices.DeleteFunc(v.BookedLimits(parent), func(l store.BookedLimit) bool { return l.Envoy != nil })
		}
	})
	return append(own, parents...), err
}

// limitCharged returns the limit behind one of a verdict's. A tenant's own limit may have a name that begins as a parent's do.
func limitCharged(v *store.View, tenant, name string) *v1.Limit {
	if own := v.LimitInForce(tenant, name); own != nil {
		return own
	}
	l := v.LimitInForce(v.Tenant(tenant).GetParent(), name[len(policy.ParentPrefix):])
	l.Plan = ""
	return l
}

// findParentsLimit is findLimit for a name that the tenant itself did not have.
func (q *inquiry) findParentsLimit(name refusal.Name) *v1.RefusingLimit {
	parent := q.view.At(store.TenantThing(q.tenant), q.Version).Put.GetPutTenant().GetParent()
	if parent == "" {
		return nil
	}
	ofParent := inquiry{WhyResponse: &v1.WhyResponse{Version: q.Version}, view: q.view, id: q.id, who: q.who, tenant: parent, prefix: policy.ParentPrefix}
	found := ofParent.findLimit(name)
	if found == nil {
		return nil
	}
	if q.who.role == roleTenant {
		found = &v1.RefusingLimit{Limit: proto.CloneOf(found.Limit)}
		found.Limit.Plan = ""
	} else {
		for _, c := range slices.Concat(ofParent.Causes, ofParent.Since) {
			c.What = "for the parent, " + c.What
		}
		q.Causes, q.Since = append(q.Causes, ofParent.Causes...), append(q.Since, ofParent.Since...)
	}
	found.OfParent = true
	q.noteTenantEdit(fmt.Sprintf("was given the parent %q", parent), func(t *v1.Tenant) bool { return t.GetParent() == parent })
	return found
}
