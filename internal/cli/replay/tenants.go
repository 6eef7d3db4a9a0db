package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A restriction is what is to be done about one tenant. Only the Gaps and Notes of its Outcome are set.
type restriction struct {
	Outcome
	changes []*v1.Change

	takesAPermit bool     // or the tenant's allowByDefault
	lostPermits  []string // which may have been put in its place
}

func (r *replayer) restrictTenants(ctx context.Context) error {
	all, err := readEach(ctx, slices.Sorted(maps.Keys(r.tenants)), r.restrictionOf)
	if err != nil {
		return err
	}
	var changes []*v1.Change
	for _, one := range all {
		changes = append(changes, one.changes...)
		r.Gaps, r.Notes = append(r.Gaps, one.Gaps...), append(r.Notes, one.Notes...)
	}
	return r.save(ctx, changes)
}

// restrictionOf is empty for a tenant that the cluster does not have, which is allowed nothing as it is.
func (r *replayer) restrictionOf(ctx context.Context, id string) (found restriction, _ error) {
	last := r.tenants[id]
	if id != "" {
		present, err := r.admin.Tenant(ctx, id)
		if present == nil {
			return found, err
		}
		found.compareSettings(present, last)
	}
	if len(last.rules) > 0 {
		present, err := adminclient.Collect(r.admin.Rules(ctx, &id))
		if err != nil {
			return found, err
		}
		byID := map[string]*v1.Rule{}
		for _, rule := range present {
			byID[rule.Id] = rule
		}
		for _, name := range slices.Sorted(maps.Keys(last.rules)) {
			found.compareRules(byID[name], last.rules[name])
		}
		found.nameReplacements()
	}
	if len(last.limits) > 0 {
		present, err := adminclient.Collect(r.admin.LimitsInForce(ctx, id))
		if err != nil {
			return found, err
		}
		for _, name := range slices.Sorted(maps.Keys(last.limits)) {
			inForce := limitNamed(present, name)
			found.compareLimits(inForce, last.limits[name], r.plans[inForce.GetPlan()] != nil)
		}
	}
	return found, nil
}

func (r *restriction) compareSettings(present *v1.Tenant, last *tenantTrail) {
	id := present.Id
	put := func(t *v1.Tenant) {
		r.changes = append(r.changes, &v1.Change{Kind: &v1.Change_PutTenant{PutTenant: t}})
	}
	wasTurnedOff := func(setting *bool) bool { return setting != nil && !*setting }
	r.takesAPermit = wasTurnedOff(last.allowByDefault)
	if last.suspended {
		r.changes = append(r.changes, &v1.Change{Kind: &v1.Change_SuspendTenant{SuspendTenant: &v1.TenantRef{Id: id}}})
	}
	if present.AllowByDefault && wasTurnedOff(last.allowByDefault) {
		put(&v1.Tenant{Id: id})
	}
	if present.GetAnonymous() && wasTurnedOff(last.anonymous) {
		put(&v1.Tenant{Id: id, Anonymous: new(false), KeepDefault: true})
	} else if present.GetAnonymous() && last.mayHideAnonymous {
		r.addGap("tenant %s may have stopped being anonymous, which the command that saved the trail was too old to say: put it again", id)
	}
	switch {
	case last.parent == nil || *last.parent == "" || *last.parent == present.GetParent():
	case present.GetParent() == "":
		put(&v1.Tenant{Id: id, Parent: last.parent, KeepDefault: true})
	default: // which would free it of the present parent's limits
		r.addGap("tenant %s had moved from the parent %q to %q: move it again", id, present.GetParent(), *last.parent)
	}
	if last.plan != nil && *last.plan != present.GetPlan() { // which can give as well as take, by limits and by rules
		r.addGap("tenant %s had moved from the plan %q to %q: move it again", id, present.GetPlan(), *last.plan)
	}
}

// An effect says what a rule does to the calls that it matches. A later one allows no more than an earlier, whatever they match.
type effect int

const (
	permits effect = iota
	nothing        // it is a shadow, or there is none
	forbids
)

func effectOf(r *v1.Rule) effect {
	switch {
	case r == nil || r.Shadow:
		return nothing
	case rules.Forbids(r.Cedar):
		return forbids
	}
	return permits
}

// compareRules takes nil for a rule that does not exist.
func (r *restriction) compareRules(present, last *v1.Rule) {
	either := cmp.Or(present, last)
	name := cmp.Or(either.GetTenant(), manifest.Everyone) + "/" + either.GetId()
	is, was := effectOf(present), effectOf(last)
	hasSameText := strings.TrimSpace(present.GetCedar()) == strings.TrimSpace(last.GetCedar())
	wasTakenOver := was == is && was != nothing && hasSameText && present.ByTenant && !last.ByTenant
	r.takesAPermit = r.takesAPermit || is == permits && was != permits || present == nil && last == nil // an earlier replay may have deleted it
	switch {
	case was == permits && is != permits:
		r.lostPermits = append(r.lostPermits, name)
	case was > is && last == nil:
		r.changes = append(r.changes, &v1.Change{Kind: &v1.Change_DeleteRule{DeleteRule: &v1.RuleRef{Tenant: present.Tenant, Id: present.Id}}})
	case was > is, wasTakenOver:
		rule := &v1.Rule{Tenant: last.Tenant, Id: last.Id, Cedar: last.Cedar, Shadow: last.Shadow}
		rule.Weight = max(last.Weight, 1)                                     // which tells the keeper that it was saved before
		rule.ByTenant = last.ByTenant && (present == nil || present.ByTenant) // a tenant is given no rule that is now an operator's
		r.changes = append(r.changes, &v1.Change{Kind: &v1.Change_PutRule{PutRule: rule}})
		if last.ByTenant && !rule.ByTenant {
			r.Notes = append(r.Notes, fmt.Sprintf("rule %s was its tenant's own, and now only an operator can change it", name))
		}
	case was == is && was != nothing && !hasSameText:
		r.addGap("rule %s had been rewritten, and may now allow more: put it again", name)
	}
}

// nameReplacements keeps a replay from silently leaving a tenant with neither its old permit nor its new one.
func (r *restriction) nameReplacements() {
	if !r.takesAPermit {
		return
	}
	for _, name := range r.lostPermits {
		r.addGap("the permit %s may have replaced what is now taken away, so good calls may be denied: put it again", name)
	}
}
