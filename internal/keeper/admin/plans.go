package admin

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// stagedAtOnce is how many commands of staging are on their way together. Each waits for two trips through
// the log, and the queue paces them like any other costly write.
const stagedAtOnce = 24

// editOutcome is outcome for an edit. If it was refused only because a plan's tenants lack the accounts of the
// plan's new limits, those are made, and the edit is sent again. So nothing is staged for an edit that is invalid.
func (s *Service) editOutcome(ctx context.Context, w *write) (store.Result, error) {
	r, err := w.outcome()
	if refusal, ok := errors.AsType[*store.Refusal](err); !ok || refusal.Kind != store.Unstaged {
		return r, err
	}
	if err := s.stagePlans(ctx, w.command.GetEdit().Changes); err != nil {
		return r, err
	}
	again := &write{command: w.command}
	if again.cost, err = s.cost(w.command); err != nil { // the tenants that it moves now have more accounts
		return r, err
	}
	if err := s.start(ctx, again); err != nil {
		return r, err
	}
	return again.outcome()
}

// stagePlans prepares for changes that put plans: it gives each tenant of those plans an account for each new limit.
// No call is decided differently meanwhile. The log remembers how far it has come, so a request that is sent again, to any keeper, carries on.
func (s *Service) stagePlans(ctx context.Context, changes []*v1.Change) error {
	for _, c := range changes {
		if c.GetPutPlan() == nil {
			continue
		}
		step := func() (store.Result, error) {
			return s.stage(ctx, c.GetPutPlan())
		}
		// Tenants that join, and other edits of the plan, can leave more to do than was first thought.
		const maxRounds = 4
		for range maxRounds {
			r, err := step()
			if err != nil {
				return err
			} else if r.Left == 0 {
				break
			}
			steps, failed := errgroup.WithContext(ctx)
			steps.SetLimit(stagedAtOnce)
			for i := 0; i < r.Left && failed.Err() == nil; i++ {
				steps.Go(func() error { _, err := step(); return err })
			}
			if err := steps.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

// stage takes one step of staging.
func (s *Service) stage(ctx context.Context, p *v1.Plan) (r store.Result, err error) {
	w := &write{command: &nodev1.Command{Kind: &nodev1.Command_StagePlan{StagePlan: p}}}
	if w.cost, err = s.cost(w.command); err != nil {
		return r, err
	}
	if err := s.start(ctx, w); err != nil {
		return r, err
	}
	return w.outcome()
}

// ListPlans lists plans by id. A tenant's token sees only the tenant's own plan, and not how many others are on it.
func (s *Service) ListPlans(ctx context.Context, req *connect.Request[v1.ListPlansRequest]) (*connect.Response[v1.ListPlansResponse], error) {
	r, who := new(v1.ListPlansResponse), callerOf(ctx)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		if who.role != roleTenant {
			r.Plans, next = v.Plans(p)
		} else if own := v.Plan(v.Tenant(who.tenant).GetPlan()); own != nil {
			r.Plans = []*v1.PlanInfo{{Plan: own}}
		}
		return next
	}))
}
