package scenario

import (
	"slices"

	"github.com/tollgate/tollgate/lab/record"
)

// Grant adds units to a prepaid balance, or takes an earlier grant back.
type Grant struct {
	Limit  string `yaml:"limit"` // by default "api"
	ID     string `yaml:"id"`
	Units  Number `yaml:"units"`
	Cancel bool   `yaml:"cancel"` // in place of units
}

// HasMeters reports whether a limit has a meter. Every call with a cost then names meters too.
func (s *Scenario) HasMeters() bool {
	return slices.ContainsFunc(s.Tenants, func(t Tenant) bool {
		return slices.ContainsFunc(t.Limits, func(l Limit) bool { return l.Meter != "" })
	})
}

func (f *flaws) meter(s *Scenario, l Limit) {
	if l.Meter != "" {
		f.oneOf("meter", l.Meter, record.MeterNames[:]...)
		f.require(s.HasMeters(), "limit %s: an event can use a meter only if some tenant begins with one", l.Name)
	}
}

func (f *flaws) grant(g *Grant) {
	f.require(g == nil || g.ID != "" && g.Cancel != (g.Units >= 1), "a grant needs an id, and either units or `cancel: true`")
}

func (f *flaws) parent(s *Scenario, name string) {
	f.require(name == "" || slices.ContainsFunc(s.Tenants, func(t Tenant) bool { return t.Name == name && t.Parent == "" }),
		"the parent %q must be a tenant of the scenario that has none itself", name)
}
