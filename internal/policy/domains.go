package policy

import (
	"errors"
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// A Domain is a tenant as Envoy's rate limit service sees it: only its limits for descriptors, which no key's call is charged to.
// It never changes, and an edit of those limits makes a new one.
type Domain struct {
	*descriptor.Tree
	Tenant       string
	TenantNumber uint32
	Suspended    bool
}

// Domain returns the domain with some name, or nil, and whether there is any domain. It fails if the policy is closed.
func (p *Policy) Domain(name []byte) (d *Domain, hasAny, ok bool) {
	v := p.view.Load()
	if v == nil {
		return nil, false, false
	}
	return v.domains[string(name)], len(v.domains) > 0, true
}

// putEnvoyLimit is a part of putLimit.
func (d *draft) putEnvoyLimit(t *tenantEdit, name string, spec *tollgatev1.Limit, account uint32) {
	if t.envoyLimits == nil {
		switch old := d.domains[t.id]; {
		case old != nil && (spec.GetEnvoy() != nil || old.Has(name)):
			t.envoyLimits = old.Limits()
		case spec.GetEnvoy() != nil:
			t.envoyLimits = map[string]*descriptor.Limit{}
		default:
			return
		}
	}
	if delete(t.envoyLimits, name); spec.GetEnvoy() != nil {
		t.envoyLimits[name] = descriptor.NewLimit(proto.CloneOf(spec), account)
	}
}

// packDomains replaces the domains of the tenants whose limits or suspension have changed.
func (d *draft) packDomains() {
	isCopy := false
	for number, t := range d.edits {
		old := d.domains[t.id]
		if t.envoyLimits == nil && (old == nil || old.Suspended == t.suspended) {
			continue
		}
		if !isCopy {
			shared := d.domains
			d.domains, isCopy = make(map[string]*Domain, len(shared)+1), true
			maps.Copy(d.domains, shared)
		}
		switch {
		case t.envoyLimits == nil:
			d.domains[t.id] = &Domain{old.Tree, t.id, number, t.suspended}
		case len(t.envoyLimits) > 0:
			d.domains[t.id] = &Domain{descriptor.NewTree(t.envoyLimits), t.id, number, t.suspended}
		default:
			delete(d.domains, t.id)
		}
	}
}

func validEnvoyLimit(l *tollgatev1.Limit) error {
	plain := &tollgatev1.Limit{
		Tenant: l.Tenant, Name: l.Name, Limit: l.Limit, WindowSeconds: l.WindowSeconds, CalendarMonth: l.CalendarMonth,
		Shadow: l.Shadow, WaitMs: l.WaitMs, Per: l.Per, Scope: l.Scope, Envoy: l.Envoy,
	}
	switch {
	case !proto.Equal(l, plain):
		return errors.New("envoy: such a limit is a plain window, and its descriptor chooses its calls: leave out burst, cost, forever, key, meter, methods, notify, paths and all that settles")
	case l.WaitMs > MaxWaitMs || l.WaitMs > 0 && l.Per != "":
		return fmt.Errorf("waitMs: must be at most %d, and a limit with per has nothing to wait for", MaxWaitMs)
	}
	return descriptor.Validate(l)
}
