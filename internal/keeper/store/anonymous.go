package store

import (
	"maps"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

var anonymousRow = anonymous.row()

// AnonymousTenant returns the id of the tenant for calls with no credential, or "".
func (r *reader) AnonymousTenant() string {
	id, _ := r.get(anonymousRow)
	return string(id)
}

// anonymousAfter returns what AnonymousTenant will be after some changes, or refuses them. Only their
// end is tested, so one edit can pass the part from one tenant to another, in either order.
func (t *txn) anonymousAfter(changes []*tollgatev1.Change) (string, Result) {
	holder := t.AnonymousTenant()
	candidates := map[string]*tollgatev1.Tenant{} // as they will be
	for _, c := range changes {
		if put := c.GetPutTenant(); put.GetAnonymous() || put != nil && put.Id == holder {
			candidates[put.Id] = t.Tenant(put.Id)
		}
	}
	last := map[string]int{} // the change that last puts each
	for i, c := range changes {
		if put := c.GetPutTenant(); put != nil {
			if old, isCandidate := candidates[put.Id]; isCandidate {
				candidates[put.Id], last[put.Id] = afterPut(old, put), i
			}
		}
	}
	if put, touched := candidates[holder]; touched && !put.GetAnonymous() {
		holder = ""
	}
	for _, i := range slices.Sorted(maps.Values(last)) {
		switch tenant := candidates[changes[i].GetPutTenant().Id]; {
		case !tenant.GetAnonymous():
		case tenant.AllowByDefault:
			return "", refuse(Invalid, "changes[%d]: tenant %q cannot both be anonymous and allow by default, or every route would be public", i, tenant.Id)
		case holder != "" && holder != tenant.Id:
			return "", refuse(Invalid, "changes[%d]: tenant %q is anonymous, and only one can be: put it with anonymous set to false, in this edit or before it", i, holder)
		default:
			holder = tenant.Id
		}
	}
	return holder, Result{}
}

func (t *txn) saveAnonymous(id string) {
	switch {
	case id == t.AnonymousTenant():
	case id == "":
		t.delete(anonymousRow)
	default:
		t.set(anonymousRow, []byte(id))
	}
}
