package policy

import (
	"slices"
	"strings"
	"sync"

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
	Number        uint32 // see LimitNumber

	only *narrowing // nil if every call is charged
}

// A narrowing picks the calls that a limit charges. An empty field picks all.
type narrowing struct {
	key        string // the id's 16 bytes
	method     string
	pathPrefix string
}

// NewLimit returns a limit as the given version puts it.
func NewLimit(tenant string, spec *tollgatev1.Limit, version uint64) *Limit {
	l := &Limit{
		Tenant: tenant, Name: spec.GetName(), Units: spec.GetLimit(), WindowSeconds: spec.GetWindowSeconds(),
		Cost: max(spec.GetCost(), 1), Shadow: spec.GetShadow(), Version: version,
	}
	l.Number = LimitNumber(l.Tenant, l.Name, l.WindowSeconds)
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

type ledgerName struct {
	tenant, name  string
	windowSeconds uint32
}

// The numbers belong to the process, because what a gate has spent outlives a reload of its policy.
var limitNumbers = struct {
	sync.Mutex
	of map[ledgerName]uint32
}{of: map[ledgerName]uint32{}}

// LimitNumber returns the number of every limit with this tenant, name and
// window. Numbers are dense from zero and fixed for the life of the process,
// so quota can keep its counters in an array.
func LimitNumber(tenant, name string, windowSeconds uint32) uint32 {
	limitNumbers.Lock()
	defer limitNumbers.Unlock()
	ledger := ledgerName{tenant, name, windowSeconds}
	n, ok := limitNumbers.of[ledger]
	if !ok {
		n = uint32(len(limitNumbers.of))
		limitNumbers.of[ledger] = n
	}
	return n
}
