package store

import (
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A child's row names its parent, and gates find the parent's limits by that. So nothing that is done to a parent visits a child.
// This file keeps families to two generations.

// vetParents judges the families that an edit leaves, so its changes may come in any order.
func (t *txn) vetParents(changes []*tollgatev1.Change) Result {
	isPut, moves := map[string]bool{}, map[string]string{}
	for _, c := range changes {
		if put := c.GetPutTenant(); put != nil {
			if isPut[put.Id] = true; put.Parent != nil {
				moves[put.Id] = *put.Parent
			}
		}
	}
	parentOf := func(id string) string {
		if parent, isMoved := moves[id]; isMoved {
			return parent
		}
		return t.Tenant(id).GetParent()
	}
	for i, c := range changes {
		id, parent := c.GetPutTenant().GetId(), c.GetPutTenant().GetParent()
		if parent == "" || moves[id] != parent {
			continue
		}
		if !isPut[parent] && !t.has(tenants.row([]byte(parent))) {
			return refuse(Invalid, "changes[%d]: unknown parent %q: check its id, or put that tenant first", i, parent)
		}
		if grandparent := parentOf(parent); grandparent != "" {
			return refuse(Invalid, "changes[%d]: tenant %q has the parent %q, and a parent cannot have one", i, parent, grandparent)
		}
		if t.Tenant(id).GetParent() != "" {
			continue // so it has no child
		}
		stays := "" // a child that the edit gives it is refused above, in its own turn
		prefix := children.named(id, "")
		t.scanPrefix(prefix, func(key, _ []byte) bool {
			child := string(key[len(prefix):])
			if _, isMoved := moves[child]; !isMoved {
				stays = child
			}
			return stays == ""
		})
		if stays != "" {
			return refuse(Invalid, "changes[%d]: tenant %q is the parent of %q, and a parent cannot have one: move its children first", i, id, stays)
		}
	}
	return Result{}
}

// moveChild keeps the list of children in step with a tenant's row. old is nil if the tenant is new.
func (t *txn) moveChild(old, next *tollgatev1.Tenant) {
	if from, to := old.GetParent(), next.GetParent(); from != to {
		if from != "" {
			t.delete(children.named(from, next.Id))
		}
		if to != "" {
			t.set(children.named(to, next.Id), nil)
		}
	}
}

// Children lists those of a tenant's children whose ids have a prefix.
func (v *View) Children(parent, prefix string, p Page) ([]*tollgatev1.Tenant, []byte) {
	return list(v, children.named(parent, prefix), p, func(key, _ []byte) *tollgatev1.Tenant {
		_, child, _ := strings.Cut(string(key), "\x00")
		return v.Tenant(child)
	})
}

// limitsInForce returns the changes that would put a tenant's limits, with its plan's as its own.
func (v *View) limitsInForce(tenant string) (puts []*tollgatev1.Change) {
	for _, value := range v.under(limits.named(tenant, "")) {
		puts = append(puts, v.changeIn(value))
	}
	for _, l := range v.PlanLimits(tenant) {
		puts = append(puts, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
	}
	return puts
}
