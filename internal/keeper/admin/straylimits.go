package admin

import (
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

// warnOfStrayLimits warns of each limit of a saved edit whose key is not its tenant's. That is no error, since the
// key may be put later, but a key itself can look just like an id. Only operators put limits, so no tenant learns of another's key.
func (s *Service) warnOfStrayLimits(changes []*v1.Change, warn func(format string, args ...any)) {
	left := 20 // keys to read, so that a large edit is not slowed
	for i, c := range changes {
		limit := c.GetPutLimit()
		id, ok := store.ParseID(limit.GetKey())
		if !ok {
			continue
		}
		_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
			if v.Key(id).GetKey().GetTenant() != limit.Tenant {
				warn("changes[%d].putLimit %q: tenant %q has no key with the id that this limit names: check that id, or put the key", i, limit.Name, limit.Tenant)
			}
			return nil
		})
		if left--; left == 0 {
			return
		}
	}
}

// warnOfLimitNames warns of each limit of a saved edit whose name differs only in case from another that its tenant has, by itself or by its plan.
func (s *Service) warnOfLimitNames(changes []*v1.Change, warn func(format string, args ...any)) {
	const page = 1000 // of a tenant's limits
	left := 20        // limits to compare, so that a large edit is not slowed
	for i, c := range changes {
		limit := c.GetPutLimit()
		if limit == nil {
			continue
		}
		_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
			own, _ := v.Limits(limit.Tenant, store.Page{Size: page})
			for _, doubt := range policy.DoubtLimitName(limit.Name, append(own, v.PlanLimits(limit.Tenant)...)) {
				warn("changes[%d].putLimit %q: %s", i, limit.Name, doubt)
			}
			return nil
		})
		if left--; left == 0 {
			return
		}
	}
}
