package admin

import (
	"slices"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// warnOfUnenforced warns of each shadow of a saved edit that stands in place of an enforced rule or limit.
func (s *Service) warnOfUnenforced(changes []*v1.Change, version uint64, warn func(format string, args ...any)) {
	left := 20 // changes to look into, so that a large edit is not slowed
	for i, c := range changes {
		hasShadow := c.GetPutRule().GetShadow() || c.GetPutLimit().GetShadow() || slices.ContainsFunc(c.GetPutPlan().GetLimits(), (*v1.Limit).GetShadow)
		if !hasShadow && c.GetPutTenant().GetPlan() == "" {
			continue
		}
		_ = s.read(func(v *store.View) { // the edit is saved, whatever the disk says now
			for _, name := range unenforcedBy(v, c, version) {
				warn("changes[%d]: %q is not enforced now, because a shadow of that name takes its place: to try one beside it, give it a new name", i, name)
			}
		})
		if left--; left == 0 {
			return
		}
	}
}

func unenforcedBy(v *store.View, c *v1.Change, version uint64) (names []string) {
	before := v.At(store.ThingOf(c), version-1).Put
	if rule := before.GetPutRule(); rule != nil && !rule.Shadow {
		return []string{rule.Id}
	} else if own := before.GetPutLimit(); own != nil && !own.Shadow {
		return []string{own.Name}
	}
	tenant, _ := store.Subject(c)
	plan, now := before.GetPutPlan(), c.GetPutPlan().GetLimits()
	if c.GetPutPlan() == nil {
		plan, now = v.Plan(v.Tenant(tenant).GetPlan()), []*v1.Limit{c.GetPutLimit()}
	}
	for _, old := range plan.GetLimits() {
		hides := func(l *v1.Limit) bool { return l.GetShadow() && l.Name == old.Name }
		isHidden := slices.ContainsFunc(now, hides) || c.GetPutTenant() != nil && hides(v.Limit(tenant, old.Name))
		if isHidden && !old.Shadow {
			names = append(names, old.Name)
		}
	}
	return names
}
