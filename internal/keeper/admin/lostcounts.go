package admin

import (
	"maps"
	"slices"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// warnOfLostCounts warns, once, if a saved edit has enforced a long shadow whose count has gone with a gate.
func (s *Service) warnOfLostCounts(changes []*v1.Change, warn func(format string, args ...any)) {
	left := 20 // changes to look into, so that a large edit is not slowed
	for i, c := range changes {
		if !slices.ContainsFunc(limitsPut(c), func(l *v1.Limit) bool { return hasLongWindow(l) && !l.Shadow }) {
			continue
		}
		if s.enforcesLostCount(c) {
			warn("changes[%d]: a gate died or fell silent while a limit was a shadow, so nobody knows what is left of its window. "+
				"That limit now refuses every call, until you run `tollgate limit reopen` or make it a shadow again", i)
			return
		}
		if left--; left == 0 {
			return
		}
	}
}

// enforcesLostCount looks at the enforced limits of a change's tenant, or of one tenant of its plan.
func (s *Service) enforcesLostCount(c *v1.Change) (lost bool) {
	var own []store.LimitAccount
	var slots account.Slots
	_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
		if epoch := s.Store.Ledger().Deal.Epoch; c.GetPutPlan() != nil {
			slots = account.SlotsOf(v.Slots(c.GetPutPlan().Id), epoch)
		} else {
			own = v.Accounts(c.GetPutLimit().Tenant, epoch)
		}
		return nil
	})
	maps.DeleteFunc(slots, func(_ uint32, t account.Terms) bool { return !t.Period.Long() })
	s.Long(func(record *long.Record) {
		isLost := func(a *long.Account) bool { return a != nil && record.HasLostCounts(a, a.Period.At(record.Time)) }
		for _, a := range own {
			lost = lost || !a.Shadow && isLost(record.Account(a.ID))
		}
		for a, terms := range record.Following(slots) {
			lost = lost || !terms.Shadow && terms.Closes == 0 && isLost(a)
			delete(slots, a.Slot)
		}
	})
	return lost
}
