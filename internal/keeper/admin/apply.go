package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/keeper/status"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	maxID = 1024
	// maxCost bounds one edit. Every keeper and every gate applies it while revocations and leases wait.
	maxCost = 500 * time.Millisecond
	// crowdOfEdits is more than operators send at once by hand, and few enough that a starved keeper can work on them beside its log.
	crowdOfEdits = 8
)

// Apply commits all of its changes or none.
func (s *Service) Apply(ctx context.Context, req *connect.Request[v1.ApplyRequest]) (*connect.Response[v1.ApplyResponse], error) {
	found := takeZeroCosts(req.Msg.Changes)
	r, err := s.save(ctx, &nodev1.Edit{Id: req.Msg.Id, Changes: req.Msg.Changes, IfUnchangedSince: req.Msg.IfUnchangedSince, FromFiles: req.Msg.FromFiles, KeepAuthors: req.Msg.KeepAuthors})
	if err == nil {
		r.Msg.Warnings = append(r.Msg.Warnings, found.Warnings...)
	}
	return r, err
}

// save takes an edit through every step: the caller's rights, its size and cost, the queue, and the log.
func (s *Service) save(ctx context.Context, edit *nodev1.Edit) (*connect.Response[v1.ApplyResponse], error) {
	id, changes := edit.Id, edit.Changes
	if len(id) > maxID {
		return nil, invalid("id: it has %d bytes, and may have %d", len(id), maxID)
	}
	if policy.HoldsCredential(id) {
		return nil, invalid("id: it holds a key or a token, which every reader of the audit trail would see")
	}
	if err := callerOf(ctx).mayApply(changes); err != nil {
		return nil, err
	}
	command := &nodev1.Command{Author: s.author(ctx), Kind: &nodev1.Command_Edit{Edit: edit}}
	if err := policy.ValidateSize(changes); err != nil {
		return nil, invalid("%w", err)
	}
	canonical, err := proto.MarshalOptions{Deterministic: true}.Marshal(&v1.ApplyRequest{Changes: changes})
	if err != nil {
		return nil, invalid("%w", err)
	}
	digest := sha256.Sum256(canonical)
	edit.Digest = digest[:]
	callerOf(ctx).doneReading()
	w := &write{command: command, check: func(ctx context.Context) error { return s.checkEdit(ctx, command) }}
	proven, err := s.giveWayToLog(ctx)
	if err != nil {
		return nil, err
	}
	s.editing.Add(1)
	defer s.editing.Add(-1)
	found, err := s.review(ctx, w)
	if err != nil {
		return nil, err
	}
	r, err := s.savedBefore(ctx, w, proven)
	if err != nil {
		return nil, err
	} else if r.Version == 0 {
		if err := s.endSessionsOfVoided(ctx, changes); err != nil {
			return nil, err
		}
		if err := s.start(ctx, w); err != nil {
			return nil, err
		}
		if r, err = s.editOutcome(ctx, w); err != nil {
			return nil, err
		}
	}
	s.warnOfAbsent(changes, r.Version, found.Warn)
	s.warnOfRevoked(changes, r.Version, found.Warn)
	s.warnOfUnenforced(changes, r.Version, found.Warn)
	s.warnOfStrayLimits(changes, found.Warn)
	s.warnOfRepeatedGrants(changes, r.Version, found.Warn)
	s.warnOfTwinIssuers(changes, found.Warn)
	s.fetchFirstKeys(ctx, changes, found.Warn)
	s.warnOfLimitNames(changes, found.Warn)
	s.warnOfHomesPrice(changes, found.Warn)
	s.warnOfIgnoredFacts(ctx, changes, &found)
	return respond(&v1.ApplyResponse{Version: r.Version, Warnings: found.Warnings}, nil)
}

// review weighs an edit before it queues, and finds the warnings that go by the state before it.
func (s *Service) review(ctx context.Context, w *write) (policy.Findings, error) {
	command, edit, changes := w.command, w.command.GetEdit(), w.command.GetEdit().Changes
	written := writtenRules(edit)
	found, err := s.weighOnProvenState(ctx, w)
	if err != nil {
		return found, err
	}
	if err := s.refuseNewRoutes(ctx, command, written, found); err != nil {
		return found, err
	}
	if err := s.refuseUnknownPlans(ctx, command, found); err != nil {
		return found, err
	}
	if err := s.warnOfScopes(ctx, changes, &found); err != nil {
		return found, err
	}
	warnOfUnusableKeys(changes, found.Warn)
	s.warnOfUnknownNames(callerOf(ctx), changes, &found)
	found.WarnOfLimits(changes)
	return found, nil
}

// checkEdit runs once an edit has left the queue. It may refuse the edit, or add to it.
func (s *Service) checkEdit(ctx context.Context, command *nodev1.Command) error {
	edit, changes := command.GetEdit(), command.GetEdit().Changes
	if !slices.ContainsFunc(changes, isOfRule) { // weigh has already validated an edit of rules
		if err := policy.Validate(changes); err != nil {
			return invalid("%w", err)
		}
	}
	keepUsableKeysIn(changes)
	if err := s.refuseCredentials(callerOf(ctx), edit); err != nil {
		return err
	}
	if err := s.dropFalseProofs(callerOf(ctx), changes); err != nil {
		return err
	}
	for _, vet := range []func([]*v1.Change) error{s.vetHomes, s.vetRevokedIssuers} {
		if err := s.vetOnProvenState(ctx, command, vet); err != nil {
			return err
		}
	}
	return s.countRevocations(ctx, command)
}

// DryRun takes an edit through the checks of save and of the log, and no further.
func (s *Service) DryRun(ctx context.Context, req *connect.Request[v1.DryRunRequest]) (*connect.Response[v1.DryRunResponse], error) {
	changes := req.Msg.Changes
	if who := callerOf(ctx); who.role == roleTenant { // any other caller may read all that a refusal can tell
		if err := who.mayApply(changes); err != nil {
			return nil, err
		}
	}
	if err := policy.ValidateSize(changes); err != nil {
		return nil, invalid("%w", err)
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	w := &write{command: &nodev1.Command{Author: s.author(ctx), Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: changes}}}}
	found, err := s.review(ctx, w)
	if err != nil {
		return nil, err
	} else if callerOf(ctx).role == roleTenant && w.cost > fair.TenantBurst {
		return nil, errTenantTooLarge()
	}
	if err := s.checkEdit(ctx, w.command); err != nil {
		return nil, err
	}
	err = s.scan(ctx, func(*store.View) error {
		refusal, err := s.Store.DryRun(w.command)
		if refusal != nil {
			return connect.NewError(refusalCodes[refusal.Kind], refusal)
		}
		return err
	})
	s.warnOfIgnoredFacts(ctx, changes, &found)
	return respond(&v1.DryRunResponse{Warnings: found.Warnings}, err)
}

// vetOnProvenState lets a check that reads the state refuse an edit only once that state is proved current, and the edit
// is known not to be a repeat. A refusal tells the caller that nothing has changed. The log answers a repeat from its receipt.
func (s *Service) vetOnProvenState(ctx context.Context, c *nodev1.Command, vet func([]*v1.Change) error) error {
	changes := c.GetEdit().Changes
	if vet(changes) == nil {
		return nil
	}
	if err := s.prove(ctx); err != nil {
		return err
	}
	refusal := vet(changes)
	var isRepeat bool
	if err := s.read(func(v *store.View) { isRepeat = v.IsRepeat(c) }); err != nil || isRepeat {
		return err
	}
	return refusal
}

// giveWayToLog has an edit wait for a proof, if this keeper is not current and is working on a crowd of edits already. It reports whether it got one.
//
// Each edit reads the store several times before it queues. On a keeper that is short of processor time, retries would take
// what the log needs to answer them. A named token waits for the same proof in identify, so this is for root and for ID tokens.
func (s *Service) giveWayToLog(ctx context.Context) (proven bool, _ error) {
	if s.editing.Load() < crowdOfEdits || s.isCurrent() {
		return false, nil
	}
	if err := s.refuseIfCatchingUp(); err != nil {
		return false, err
	}
	if s.prove(ctx) != nil {
		return false, s.errUnknown()
	}
	return true, nil
}

// savedBefore answers the repeat of a small edit that is known to be saved. If repeats went through the log, clients who try again
// sooner than a slow log answers would keep it slow, and never hear. A large one takes its turn, which bounds what its sender costs us.
//
// The version is zero if the edit must go through the log. The answer waits for a proof, so a keeper that is cut off acknowledges nothing.
// proven says that the request has had one since it came.
func (s *Service) savedBefore(ctx context.Context, w *write, proven bool) (store.Result, error) {
	if w.cost >= largeCost {
		return store.Result{}, nil
	}
	if version := s.confirmedAt(w); version == 0 || proven {
		return store.Result{Version: version}, nil
	}
	if s.prove(ctx) != nil {
		return store.Result{}, s.errUnknown()
	}
	return store.Result{Version: s.confirmedAt(w)}, nil // its token may have been revoked meanwhile
}

// confirmedAt returns the version that saved an edit, or zero if none has that is confirmed.
func (s *Service) confirmedAt(w *write) (version uint64) {
	err := s.read(func(v *store.View) { version = v.SavedAt(w.command) })
	if confirmed, _ := s.Store.Tail().IsConfirmed(version); err != nil || !confirmed {
		return 0
	}
	return version
}

// Enforce returns once no gate can decide on a version older than the one given.
func (s *Service) Enforce(ctx context.Context, req *connect.Request[v1.EnforceRequest]) (*connect.Response[v1.EnforceResponse], error) {
	version := req.Msg.Version
	if version == 0 {
		return nil, invalid("version: give the version that Apply returned")
	}
	// Gates' leases are counted from when the version was acknowledged. If this keeper does not know
	// that it has been, it commits an empty command, which acknowledges every version before it.
	if version > s.acknowledged.Load() {
		r, err := s.commit(ctx, new(nodev1.Command))
		if err != nil {
			return nil, err
		} else if version > r.Version {
			return nil, invalid("version: there is no version %d yet; the latest is %d", version, r.Version)
		}
	}
	lost := false
	if err := s.read(func(v *store.View) { lost = v.HasLost(version) }); err != nil {
		return nil, err
	} else if lost {
		return nil, failure(connect.CodeFailedPrecondition, "version %d was lost, in a restore or with most keepers' disks: make its change again", version)
	}
	r, err := s.Cluster.Enforce(ctx, version)
	switch isTenant := callerOf(ctx).role == roleTenant; { // a tenant is told nothing of the cluster
	case errors.Is(err, status.ErrOtherCluster) && isTenant:
		err = failure(connect.CodeFailedPrecondition, "version %d is saved, but may not be enforced everywhere: tell an operator", version)
	case errors.Is(err, status.ErrOtherCluster):
		err = connect.NewError(connect.CodeFailedPrecondition, err)
	case err != nil:
	case isTenant:
		r.Gates, r.Unaccounted = nil, nil
	default:
		r.Gates = slices.DeleteFunc(r.Gates, func(g *v1.GateEnforcement) bool { return !g.Applied && s.isRetired(g.Name) })
	}
	return respond(r, err)
}
