package admin

import (
	"context"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// This file catches changes that do nothing because they misspell a plan, a tenant or an issuer.

// thingsPut returns the plans, tenants and issuers that some changes put.
func thingsPut(changes []*v1.Change) map[store.Thing]bool {
	put := map[store.Thing]bool{}
	for _, c := range changes {
		if c.GetPutPlan() != nil || c.GetPutTenant() != nil || c.GetPutIssuer() != nil {
			put[store.ThingOf(c)] = true
		}
	}
	return put
}

// vetRevokedIssuers refuses a revocation under an issuer that there has never been. One that gives an iss holds for that iss, whatever its id.
func (s *Service) vetRevokedIssuers(changes []*v1.Change) error {
	var known map[store.Thing]bool
	for i, c := range changes {
		r := c.GetRevokeJwt()
		if r == nil || r.Iss != "" {
			continue
		} else if known == nil {
			known = thingsPut(changes)
		}
		issuer := store.IssuerThing(r.Issuer)
		if known[issuer] {
			continue
		}
		if err := s.read(func(v *store.View) { known[issuer] = v.HasHadIssuer(r.Issuer) }); err != nil {
			return err
		} else if !known[issuer] {
			return invalid("changes[%d].revokeJwt: issuer: there is no issuer %q, so nothing was revoked: see `tollgate issuer list`", i, r.Issuer)
		}
	}
	return nil
}

// refuseUnknownPlans refuses an operator's rule that is meant to restrict a plan which does not exist, since it would restrict nobody.
// An undo or a replay puts a rule back as it was, and only gets the warning. A tenant may not learn what exists.
func (s *Service) refuseUnknownPlans(ctx context.Context, command *nodev1.Command, found policy.Findings) error {
	if edit := command.GetEdit(); callerOf(ctx).role == roleTenant || edit.Undoes != 0 || edit.KeepAuthors {
		return nil
	}
	return s.vetOnProvenState(ctx, command, func(changes []*v1.Change) error {
		var exists map[store.Thing]bool
		for i, c := range changes {
			for _, id := range found.Rules[i].Named.RestrictedPlans {
				if exists == nil {
					exists = thingsPut(changes)
				}
				plan := store.PlanThing(id)
				if exists[plan] {
					continue
				}
				if err := s.read(func(v *store.View) { exists[plan] = v.Exists(plan) }); err != nil {
					return err
				} else if !exists[plan] {
					return invalid("changes[%d]: %s restricts the plan %.64q, which does not exist, so it would let those calls pass: check its spelling, or put the plan first", i, store.ThingOf(c), id)
				}
			}
		}
		return nil
	})
}

// warnOfUnknownNames warns an operator of each rule or limit that names something which does not exist. That may be put later.
// A tenant may not learn what exists.
func (s *Service) warnOfUnknownNames(who caller, changes []*v1.Change, found *policy.Findings) {
	if who.role == roleTenant {
		return
	}
	var exists map[store.Thing]bool
	left := 200 // things to look up, so that a large edit is not slowed
	for i, c := range changes {
		for _, thing := range thingsNamed(c, found, i) {
			if exists == nil {
				exists = thingsPut(changes)
			}
			if _, isSeen := exists[thing]; isSeen || left == 0 {
				continue
			}
			left--
			if s.read(func(v *store.View) { exists[thing] = v.Exists(thing) }) == nil && !exists[thing] {
				found.Warn("changes[%d]: %s names the %s, which does not exist, so no call matches that: check its spelling, or put it", i, store.ThingOf(c), thing)
			}
		}
	}
}

func thingsNamed(c *v1.Change, found *policy.Findings, position int) (things []store.Thing) {
	named := found.Rules[position].Named
	if key := c.GetPutLimit().GetKey(); jwt.IsPrincipal(key) {
		issuer, _, _ := strings.Cut(key, "/")
		named.Issuers = []string{issuer}
	}
	for _, id := range named.Plans {
		things = append(things, store.PlanThing(id))
	}
	for _, id := range named.Tenants {
		things = append(things, store.TenantThing(id))
	}
	for _, id := range named.Issuers {
		things = append(things, store.IssuerThing(id))
	}
	return things
}
