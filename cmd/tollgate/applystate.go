package main

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// fewTenants is up to how many tenants are read one by one. Each such read waits for a proof, a round trip
// between regions. For more, it is quicker to list all that the cluster has.
const fewTenants = 100

// differences returns the steps that make the cluster match the files, in groups: one for the plans, and then one
// for each issuer and each tenant. A group that has no steps is left out.
func (c *cli) differences(ctx context.Context, wanted manifest.Manifest) (groups [][]manifest.Step, err error) {
	who, err := adminclient.Call(ctx, c.admin, adminclient.API.WhoAmI, &tollgatev1.WhoAmIRequest{})
	if err != nil {
		return nil, err
	}
	if err := c.beginReading(ctx); err != nil {
		return nil, err
	}
	limits := map[string]int{} // by plan
	ofPlan := map[string][]*tollgatev1.Limit{}
	hasShadow := func(s manifest.State) bool { return slices.ContainsFunc(s.Limits, (*tollgatev1.Limit).GetShadow) }
	if len(wanted.Plans) > 0 || len(wanted.Tenants) > fewTenants || slices.ContainsFunc(wanted.Tenants, hasShadow) {
		plans, err := adminclient.Collect(c.admin.Plans(ctx))
		if err != nil {
			return nil, err
		} else if steps := manifest.DiffPlans(plans, wanted.Plans); len(steps) > 0 {
			groups = append(groups, steps)
		}
		for _, info := range plans {
			ofPlan[info.Plan.GetId()] = info.Plan.GetLimits()
			limits[info.Plan.GetId()] = len(info.Plan.GetLimits())
		}
		for _, p := range wanted.Plans {
			limits[p.Id] += len(p.Limits) // the accounts of its old limits may not have retired yet
		}
	}
	if len(wanted.Issuers) > 0 {
		issuers, err := adminclient.Collect(c.admin.Issuers(ctx))
		if err != nil {
			return nil, err
		}
		groups = slices.AppendSeq(groups, slices.Chunk(manifest.DiffIssuers(issuers, wanted.Issuers), 1))
	}
	have := make(map[string]*manifest.State, len(wanted.Tenants))
	for _, want := range wanted.Tenants {
		have[want.ID] = &manifest.State{ID: want.ID}
	}
	if len(have) <= fewTenants {
		err = c.readEach(ctx, have)
	} else {
		err = c.readAll(ctx, have)
	}
	if err != nil {
		return nil, err
	}
	for _, want := range wanted.Tenants {
		state := have[want.ID].ForAuthor(who.Role == tollgatev1.Role_ROLE_TENANT, want)
		if steps := manifest.Diff(state, want); len(steps) > 0 {
			// A file asks for any change of the tenant's own limits, and the difference shows it. Neither shows the plan's.
			if err := c.keepEnforcing(ofPlan[state.Tenant.GetPlan()], addedLimits(steps)...); err != nil {
				return nil, fmt.Errorf("tenant %s: %w", want.ID, err)
			}
			steps[0].MovesAnonymous = state.Tenant.GetAnonymous() != want.Tenant.GetAnonymous()
			if from, to := state.Tenant.GetPlan(), steps[0].Change.GetPutTenant(); to != nil && to.Plan != nil && *to.Plan != from {
				steps[0].Accounts = limits[from] + limits[*to.Plan]
			}
			groups = append(groups, steps)
		}
	}
	return groups, nil
}

func addedLimits(steps []manifest.Step) (added []*tollgatev1.Limit) {
	for _, step := range steps {
		if limit := step.Change.GetPutLimit(); limit != nil && step.Old == "" {
			added = append(added, limit)
		}
	}
	return added
}

func (c *cli) readEach(ctx context.Context, states map[string]*manifest.State) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(32)
	for id, s := range states {
		readers.Go(func() (err error) {
			if id != "" {
				if s.Tenant, err = c.admin.Tenant(ctx, id); s.Tenant == nil {
					return err
				}
				if s.Limits, err = adminclient.Collect(c.admin.Limits(ctx, id)); err != nil {
					return err
				}
			}
			s.Rules, err = adminclient.Collect(c.admin.Rules(ctx, &id))
			return err
		})
	}
	return readers.Wait()
}

func (c *cli) readAll(ctx context.Context, states map[string]*manifest.State) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.Go(func() error {
		return distribute(c.admin.Tenants(ctx, ""), states, (*tollgatev1.Tenant).GetId, func(s *manifest.State, t *tollgatev1.Tenant) { s.Tenant = t })
	})
	readers.Go(func() error {
		return distribute(c.admin.Rules(ctx, nil), states, (*tollgatev1.Rule).GetTenant, func(s *manifest.State, r *tollgatev1.Rule) { s.Rules = append(s.Rules, r) })
	})
	readers.Go(func() error {
		return distribute(c.admin.Limits(ctx, ""), states, (*tollgatev1.Limit).GetTenant, func(s *manifest.State, l *tollgatev1.Limit) { s.Limits = append(s.Limits, l) })
	})
	return readers.Wait()
}

// distribute adds each item of a list to the state of its tenant, if that is among those wanted.
func distribute[Item any](list adminclient.List[Item], states map[string]*manifest.State, tenant func(Item) string, add func(*manifest.State, Item)) error {
	for item, err := range list {
		if err != nil {
			return err
		} else if s := states[tenant(item)]; s != nil {
			add(s, item)
		}
	}
	return nil
}
