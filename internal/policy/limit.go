package policy

import (
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A Limit bounds what a tenant may spend in each window. It never changes: an edit makes a new one.
type Limit struct {
	Tenant        string
	Name          string
	Units         uint64 // the most that one window allows
	WindowSeconds uint32
	Cost          uint32 // units that one call spends, at least 1
	Shadow        bool   // counted and reported, never enforced
	Version       uint64 // the version that put it
	Account       uint32 // in which quota counts its units

	only *narrowing // nil if every call is charged
}

// A narrowing picks the calls that a limit charges. An empty field picks all.
type narrowing struct {
	key        string // the id's 16 bytes
	method     string
	pathPrefix string
}

// NewLimit returns a limit as the given version puts it.
func NewLimit(tenant string, spec *tollgatev1.Limit, version uint64, account uint32) *Limit {
	l := &Limit{
		Tenant: tenant, Name: spec.GetName(), Units: spec.GetLimit(), WindowSeconds: spec.GetWindowSeconds(),
		Cost: max(spec.GetCost(), 1), Shadow: spec.GetShadow(), Version: version, Account: account,
	}
	only := narrowing{method: spec.GetMethod(), pathPrefix: spec.GetPathPrefix()}
	if id, err := ParseKeyID(spec.GetKey()); err == nil {
		only.key = string(id[:])
	}
	if only != (narrowing{}) {
		l.only = &only
	}
	return l
}

func (l *Limit) charges(f *rules.Facts) bool {
	o := l.only
	return o == nil || (o.key == "" || f.IsKey(o.key)) &&
		(o.method == "" || o.method == f.Method.String()) &&
		strings.HasPrefix(f.Path, o.pathPrefix)
}

// replaceLimit puts the given limit, or none, in the place of that name among limits that are sorted by name.
func replaceLimit(limits []*Limit, name string, with ...*Limit) []*Limit {
	i, found := slices.BinarySearchFunc(limits, name, func(l *Limit, name string) int { return strings.Compare(l.Name, name) })
	if found {
		return slices.Replace(limits, i, i+1, with...)
	}
	return slices.Insert(limits, i, with...)
}
