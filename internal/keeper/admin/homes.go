package admin

import (
	"slices"
	"strings"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// vetHomes refuses a home that is no region of the cluster, or is retired.
func (s *Service) vetHomes(changes []*v1.Change) error {
	var regions []string
	for i, c := range changes {
		home := store.NamedHome(c)
		if home == "" {
			continue
		}
		if regions == nil {
			regions = s.activeRegions()
		}
		if !slices.Contains(regions, home) {
			return invalid("changes[%d]: home: there is no region %.64q: choose from %s", i, home, strings.Join(regions, ", "))
		}
	}
	return nil
}

// warnOfHomesPrice says, once, what a home costs, if some changes give a tenant both a home and a window of an hour or more.
func (s *Service) warnOfHomesPrice(changes []*v1.Change, warn func(format string, args ...any)) {
	left := 20 // changes to look into, so that a large edit is not slowed
	for i, c := range changes {
		if !mayJoinHomeAndLongLimit(c) {
			continue
		}
		var home string
		var limits []*v1.Limit
		_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
			home, limits = homeAndLimits(v, c)
			return nil
		})
		if at := slices.IndexFunc(limits, hasLongWindow); home != "" && at >= 0 {
			warn("changes[%d]: as the home, %s holds about 84%% of what is dealt of %q, which is 1,200 calls or 3.5%% of a larger limit. If that region loses power, those units are forfeited until the window ends, or until you reopen the limit",
				i, home, limits[at].Name)
			return
		}
		if left--; left == 0 {
			return
		}
	}
}

func mayJoinHomeAndLongLimit(c *v1.Change) bool {
	return store.NamedHome(c) != "" || c.GetPutTenant().GetPlan() != "" || hasLongWindow(c.GetPutLimit())
}

func hasLongWindow(l *v1.Limit) bool {
	return l != nil && l.Per == "" && !l.Open && l.Burst == 0 && book.SpecOf(l).Period.Duration() >= time.Hour
}

// homeAndLimits returns the limits that a change puts or moves, and their home.
func homeAndLimits(v *store.View, c *v1.Change) (string, []*v1.Limit) {
	if plan := c.GetPutPlan(); plan != nil {
		return plan.Home, plan.Limits
	}
	if limit := c.GetPutLimit(); limit != nil {
		return v.HomeOf(limit.Tenant), []*v1.Limit{limit}
	}
	const page = 1000
	tenant := c.GetPutTenant().GetId()
	own, _ := v.Limits(tenant, store.Page{Size: page})
	return v.HomeOf(tenant), append(own, v.PlanLimits(tenant)...)
}
