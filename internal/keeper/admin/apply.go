package admin

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

const (
	maxID = 1024
	// maxCost bounds one edit. Every keeper and every gate applies it while revocations and leases wait.
	maxCost = 500 * time.Millisecond
)

// Apply commits all of its changes or none.
func (s *Service) Apply(ctx context.Context, req *connect.Request[v1.ApplyRequest]) (*connect.Response[v1.ApplyResponse], error) {
	id, changes := req.Msg.Id, req.Msg.Changes
	if len(id) > maxID {
		return nil, invalid("id: it has %d bytes, and may have %d", len(id), maxID)
	}
	if err := callerOf(ctx).mayApply(changes); err != nil {
		return nil, err
	}
	edit := &nodev1.Edit{Id: id, Changes: changes}
	command := &nodev1.Command{Author: s.author(ctx), Kind: &nodev1.Command_Edit{Edit: edit}}
	cost, err := s.cost(ctx, command)
	if err != nil {
		return nil, err
	}
	canonical, err := proto.MarshalOptions{Deterministic: true}.Marshal(&v1.ApplyRequest{Changes: changes})
	if err != nil {
		return nil, invalid("%w", err)
	}
	digest := sha256.Sum256(canonical)
	edit.Digest = digest[:]
	callerOf(ctx).readNext()
	w := &write{command: command, cost: cost, check: func(ctx context.Context) error {
		if err := s.validate(ctx, changes); err != nil {
			return err
		}
		return s.countRevocations(ctx, command)
	}}
	if err := s.start(ctx, w); err != nil {
		return nil, err
	}
	r, err := w.outcome()
	if err != nil {
		return nil, err
	}
	return respond(&v1.ApplyResponse{Version: r.Version, Warnings: policy.Warnings(changes)}, nil)
}

// cost estimates an edit, and refuses one that would hold up everything else for too long.
func (s *Service) cost(ctx context.Context, c *nodev1.Command) (time.Duration, error) {
	if err := policy.ValidateSize(c.GetEdit().Changes); err != nil {
		return 0, invalid("%w", err)
	}
	// An estimate reads every rule that the edit replaces or deletes, which can take milliseconds even
	// for a small request. It comes before the queue, so nothing else bounds how many run at once.
	if who := callerOf(ctx); slices.ContainsFunc(c.GetEdit().Changes, isOfRule) {
		waiting, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		release, err := s.pools.workersOf(who).estimates.Acquire(waiting, who.account())
		if err != nil {
			return 0, s.errBusy()
		}
		defer release()
	}
	cost := store.Cost(c)
	if err := s.Store.View(func(v *store.View) error { cost += v.StateCost(c, maxCost); return nil }); err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	if cost > maxCost {
		return 0, invalid("too large: every node would take %v or more over these changes, and one request may take %v; send them in parts",
			cost.Round(time.Millisecond), maxCost)
	}
	return cost, nil
}

func isOfRule(c *v1.Change) bool { return c.GetPutRule() != nil || c.GetDeleteRule() != nil }

// validate checks an edit that the queue has admitted, so a tenant's invalid edits count against its
// rate. Only rules take long. Those share half of the cores, and many at once give way on them too.
func (s *Service) validate(ctx context.Context, changes []*v1.Change) error {
	check := func() error {
		if err := policy.Validate(changes); err != nil {
			return invalid("%w", err)
		}
		return nil
	}
	work := time.Duration(0)
	for _, c := range changes {
		if rule := c.GetPutRule(); rule != nil {
			work += rules.Cost(rule.Cedar)
		}
	}
	who := callerOf(ctx)
	if work == 0 || work < largeCost && who.role != roleTenant {
		return check()
	}
	release, err := s.pools.workersOf(who).validations.Acquire(ctx, who.account())
	if err != nil {
		return s.errBusy()
	}
	defer release()
	if work < largeCost {
		return check()
	}
	return yielding(check)
}

// Enforce returns once no gate can decide on a version older than the one given.
func (s *Service) Enforce(ctx context.Context, req *connect.Request[v1.EnforceRequest]) (*connect.Response[v1.EnforceResponse], error) {
	version := req.Msg.Version
	if version == 0 {
		return nil, invalid("version: give the version that Apply returned")
	}
	// The wait counts from an acknowledgement. If this keeper gave none, it makes one.
	if version > s.acknowledged.Load() {
		r, err := s.commit(ctx, new(nodev1.Command))
		if err != nil {
			return nil, err
		} else if version > r.Version {
			return nil, invalid("version: there is no version %d yet; the latest is %d", version, r.Version)
		}
	}
	return respond(s.Census.Enforce(ctx, version))
}
