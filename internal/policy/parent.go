package policy

import (
	"errors"
	"fmt"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A child's record has only its parent's number, so an edit of the parent's limits rewrites no child.

// ParentPrefix comes before the name of a parent's limit wherever a child is told of it, since the child may have one of the same name.
const ParentPrefix = "parent:"

// parentNumber returns the number of a tenant's parent, or zero.
func (d *draft) parentNumber(spec *tollgatev1.Tenant) uint32 {
	if spec.GetParent() == "" {
		return 0
	}
	d.hasParents = true
	return d.tenantNumber(spec.GetParent())
}

// readParents follows the link after readTenants. It must be within the same reading, so that child and parent are of one version.
func (view *view) readParents(verdicts []*Verdict) {
	for _, v := range verdicts {
		if t := v.caller.tenant; t != nil && t.hasParent {
			v.caller.parent = view.tenant(*t.parent())
		}
	}
}

func validParent(t *tollgatev1.Tenant) error {
	switch t.GetParent() {
	case "":
		return nil
	case t.Id:
		return errors.New("parent: a tenant cannot be its own parent")
	}
	return validName("parent", t.GetParent())
}

// validOwnName keeps a new limit from passing for a parent's. One that was saved with such a name can still be deleted.
func validOwnName(l *tollgatev1.Limit) error {
	if strings.HasPrefix(l.GetName(), ParentPrefix) {
		return fmt.Errorf("name: it may not begin with %q, which marks the limits of a tenant's parent", ParentPrefix)
	}
	return nil
}

// NameFor returns the name by which a tenant knows a limit that it pays.
func NameFor(tenant string, l *tollgatev1.Limit) string {
	if l.GetTenant() != tenant {
		return ParentPrefix + l.GetName()
	}
	return l.GetName()
}
