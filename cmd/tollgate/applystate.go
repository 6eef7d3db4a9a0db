package main

import (
	"cmp"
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

// A clusterState is as much of a cluster's policy as has been read.
type clusterState struct {
	isTenant bool // it was read with a tenant's token
	plans    []*tollgatev1.Plan
	issuers  []*tollgatev1.Issuer
	filed    []*tollgatev1.Filed        // only what is to be pruned if no file has it
	tenants  map[string]*manifest.State // by id; "" has the rules for all
}

func (s *clusterState) tenant(id string) *manifest.State {
	if s.tenants[id] == nil {
		s.tenants[id] = &manifest.State{ID: id}
	}
	return s.tenants[id]
}

// beginState reads the version that the rest is no older than, and who is asking.
func (c *cli) beginState(ctx context.Context) (*clusterState, error) {
	who, err := adminclient.Call(ctx, c.admin, adminclient.API.WhoAmI, &tollgatev1.WhoAmIRequest{})
	if err != nil {
		return nil, err
	}
	return &clusterState{isTenant: who.Role == tollgatev1.Role_ROLE_TENANT, tenants: map[string]*manifest.State{}}, c.beginReading(ctx)
}

func collectInto[Item any](readers *errgroup.Group, items *[]Item, list adminclient.List[Item]) {
	readers.Go(func() (err error) {
		*items, err = adminclient.Collect(list)
		return err
	})
}

func mapped[From, To any](list adminclient.List[From], part func(From) To) adminclient.List[To] {
	return func(yield func(To, error) bool) {
		list(func(item From, err error) bool { return yield(part(item), err) })
	}
}

// readSome reads what a few files describe.
func (c *cli) readSome(ctx context.Context, wanted manifest.Manifest) (*clusterState, error) {
	have, err := c.beginState(ctx)
	if err != nil {
		return nil, err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(32)
	collectInto(readers, &have.plans, mapped(c.admin.Plans(ctx), (*tollgatev1.PlanInfo).GetPlan))
	if len(wanted.Issuers) > 0 {
		collectInto(readers, &have.issuers, mapped(c.admin.Issuers(ctx), (*tollgatev1.IssuerInfo).GetIssuer))
	}
	for _, want := range wanted.Tenants {
		s := have.tenant(want.ID)
		readers.Go(func() (err error) {
			if s.ID != "" {
				if s.Tenant, err = c.admin.Tenant(ctx, s.ID); s.Tenant == nil {
					return err
				}
				if s.Limits, err = adminclient.Collect(c.admin.Limits(ctx, s.ID)); err != nil {
					return err
				}
			}
			s.Rules, err = adminclient.Collect(c.admin.Rules(ctx, &s.ID))
			return err
		})
	}
	return have, readers.Wait()
}

// readAll reads all of the policy that the token may, but for keys.
func (c *cli) readAll(ctx context.Context) (*clusterState, error) {
	have, err := c.beginState(ctx)
	if err != nil {
		return nil, err
	}
	var tenants []*tollgatev1.Tenant
	var rules []*tollgatev1.Rule
	var limits []*tollgatev1.Limit
	readers, ctx := errgroup.WithContext(ctx)
	collectInto(readers, &have.plans, mapped(c.admin.Plans(ctx), (*tollgatev1.PlanInfo).GetPlan))
	if !have.isTenant {
		collectInto(readers, &have.issuers, mapped(c.admin.Issuers(ctx), (*tollgatev1.IssuerInfo).GetIssuer))
	}
	collectInto(readers, &tenants, c.admin.Tenants(ctx, ""))
	collectInto(readers, &rules, c.admin.Rules(ctx, nil))
	collectInto(readers, &limits, c.admin.Limits(ctx, ""))
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for _, t := range tenants {
		have.tenant(t.Id).Tenant = t
	}
	for _, r := range rules {
		s := have.tenant(r.Tenant)
		s.Rules = append(s.Rules, r)
	}
	for _, l := range limits {
		s := have.tenant(l.Tenant)
		s.Limits = append(s.Limits, l)
	}
	return have, nil
}

// differences returns the steps that make the cluster match the files, in groups: one for the plans, then one
// for each issuer and each tenant, and last one for the plans that are deleted. A group that has no steps is left out.
func (c *cli) differences(have *clusterState, wanted manifest.Manifest) (groups [][]manifest.Step, err error) {
	if steps := manifest.DiffPlans(have.plans, wanted.Plans); len(steps) > 0 {
		groups = append(groups, steps)
	}
	groups = slices.AppendSeq(groups, slices.Chunk(manifest.DiffIssuers(have.issuers, wanted.Issuers), 1))
	tenants, issuersGone, plansGone := manifest.Prune(have.filed, manifest.Manifest{Plans: have.plans, Issuers: have.issuers}, have.tenant, wanted)
	wanted.Tenants, groups = tenants, slices.AppendSeq(groups, slices.Chunk(issuersGone, 1))
	limits := map[string]int{} // by plan
	ofPlan := map[string][]*tollgatev1.Limit{}
	for _, p := range have.plans {
		ofPlan[p.Id], limits[p.Id] = p.Limits, len(p.Limits)
	}
	for _, p := range wanted.Plans {
		limits[p.Id] += len(p.Limits) // the accounts of its old limits may not have retired yet
	}
	states, diffs := make([]*manifest.State, len(wanted.Tenants)), make([][]manifest.Step, len(wanted.Tenants))
	for i, want := range wanted.Tenants {
		states[i] = have.tenant(want.ID)
	}
	faults := make([]error, len(diffs))
	manifest.InParallel(len(diffs), func(i int) {
		want := wanted.Tenants[i]
		if diffs[i] = manifest.Diff(states[i].ForAuthor(have.isTenant, want), want); len(diffs[i]) > 0 {
			faults[i] = want.Validate()
		}
	})
	if err := cmp.Or(faults...); err != nil {
		return nil, err
	}
	for i, steps := range diffs {
		if len(steps) == 0 {
			continue
		}
		old, want := states[i].Tenant, wanted.Tenants[i]
		// A file asks for any change of the tenant's own limits, and the difference shows it. Neither shows the plan's.
		if err := c.keepEnforcing(ofPlan[old.GetPlan()], addedLimits(steps)...); err != nil {
			return nil, fmt.Errorf("tenant %s: %w", want.ID, err)
		}
		steps[0].MovesAnonymous = old.GetAnonymous() != want.Tenant.GetAnonymous()
		if from, to := old.GetPlan(), steps[0].Change.GetPutTenant(); to != nil && to.Plan != nil && *to.Plan != from {
			steps[0].Accounts = limits[from] + limits[*to.Plan]
		}
		groups = append(groups, steps)
	}
	if len(plansGone) > 0 {
		groups = append(groups, plansGone)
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
