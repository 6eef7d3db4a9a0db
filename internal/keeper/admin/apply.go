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
)

const (
	maxID = 1024
	// bulkCost is the cost from which an edit queues with imports.
	bulkCost = 4 * time.Millisecond
	// fewRevocations is the cost of about ten.
	fewRevocations = 1500 * time.Microsecond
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
	cost, err := s.cost(command)
	if err != nil {
		return nil, err
	}
	if err := s.paces.await(ctx, command, cost); err != nil { // first, as validating is work too
		return nil, err
	}
	t := s.throttleOf(command, cost)
	if err := s.validate(ctx, changes, t == s.bulk); err != nil {
		return nil, err
	}
	canonical, err := proto.MarshalOptions{Deterministic: true}.Marshal(&v1.ApplyRequest{Changes: changes})
	if err != nil {
		return nil, invalid("%w", err)
	}
	digest := sha256.Sum256(canonical)
	edit.Digest = digest[:]
	r, err := s.commitCosting(ctx, t, command, cost)
	return respond(&v1.ApplyResponse{Version: r.Version}, err)
}

// cost estimates an edit, and refuses one that would hold up everything else for too long.
func (s *Service) cost(c *nodev1.Command) (time.Duration, error) {
	if err := policy.ValidateSize(c.GetEdit().Changes); err != nil {
		return 0, invalid("%w", err)
	}
	cost := store.Cost(c)
	if err := s.Store.View(func(v *store.View) error { cost += v.RemovalCost(c.GetEdit(), maxCost); return nil }); err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	if cost > maxCost {
		return 0, invalid("too large: every node would take %v or more over these changes, and one request may take %v; send them in parts",
			cost.Round(time.Millisecond), maxCost)
	}
	return cost, nil
}

// throttleOf lets revocations go out of turn, unless a tenant sends many at once.
func (s *Service) throttleOf(c *nodev1.Command, cost time.Duration) throttle {
	revokes := !slices.ContainsFunc(c.GetEdit().Changes, func(c *v1.Change) bool { return c.GetRevokeKey() == nil })
	switch {
	case revokes && cost < fewRevocations:
		return s.revocations
	case revokes && c.Author.Tenant == "":
		return s.massRevocations
	case cost >= bulkCost:
		return s.bulk
	case c.Author.Tenant != "":
		return s.tenantEdits
	}
	return s.edits
}

// validate leaves half of the cores to proofs, however many large edits arrive at once, and gives way on the rest.
func (s *Service) validate(ctx context.Context, changes []*v1.Change, large bool) error {
	check := func() error {
		if err := policy.Validate(changes); err != nil {
			return invalid("%w", err)
		}
		return nil
	}
	if !large {
		return check()
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	if s.validations.Acquire(ctx, 1) != nil {
		return s.errBusy()
	}
	defer s.validations.Release(1)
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
		nothing := &nodev1.Command{Author: s.author(ctx)}
		if err := s.paces.await(ctx, nothing, 0); err != nil {
			return nil, err
		}
		r, err := s.commit(ctx, s.revocations, nothing)
		if err != nil {
			return nil, err
		} else if version > r.Version {
			return nil, invalid("version: there is no version %d yet; the latest is %d", version, r.Version)
		}
	}
	return respond(s.Census.Enforce(ctx, version))
}
