package admin

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

// warnOfScopes warns an operator of an exemption that tenants can take for themselves, or may have
// taken: a rule for all tenants that trusts a scope which is not reserved, or a reservation that comes
// after keys were given the scope. It reads the state before the edit.
func (s *Service) warnOfScopes(ctx context.Context, changes []*v1.Change, found *policy.Findings) error {
	reserving, trusting := map[string]bool{}, []int{}
	for i, c := range changes {
		if r := c.GetReserveScope(); r != nil {
			reserving[r.Scope] = true
		} else if len(found.Rules[i].Trusted) > 0 && c.GetPutRule().Tenant == "" {
			trusting = append(trusting, i)
		}
	}
	if len(reserving)+len(trusting) == 0 {
		return nil
	}
	_, err := respond(found, s.Store.ViewUntil(ctx, func(v *store.View) error {
		for _, i := range trusting {
			trusted := found.Rules[i].Trusted
			if at := slices.IndexFunc(trusted, func(scope string) bool { return !reserving[scope] && !v.IsReserved(scope) }); at >= 0 {
				found.Warn("changes[%d].putRule %q: this rule for all tenants trusts the scope %q, which is not reserved, so any tenant's token can give it to a key: "+
					"reserve the scope, unless that is what you mean", i, changes[i].GetPutRule().Id, trusted[at])
			}
		}
		maps.DeleteFunc(reserving, func(scope string, _ bool) bool { return v.IsReserved(scope) })
		if len(reserving) > 0 {
			warnOfKeysWithScopes(v, reserving, found)
		}
		return nil
	}))
	return err
}

func warnOfKeysWithScopes(v *store.View, scopes map[string]bool, found *policy.Findings) {
	const named = 5
	byScope := v.TenantsWithScopes(scopes, named+1)
	for _, scope := range slices.Sorted(maps.Keys(byScope)) {
		tenants := byScope[scope]
		for i := range tenants {
			tenants[i] = strconv.Quote(tenants[i])
		}
		if len(tenants) > named {
			tenants[named] = "and others"
		}
		found.Warn("reserveScope: keys of tenant %s have had the scope %q, and a key that still has it keeps it: list their keys, and revoke any that should not",
			strings.Join(tenants, ", "), scope)
	}
}
