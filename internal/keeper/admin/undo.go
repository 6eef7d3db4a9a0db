package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// Undo reverses an edit with a new one, which passes every test that the caller's own edit would.
func (s *Service) Undo(ctx context.Context, req *connect.Request[v1.UndoRequest]) (*connect.Response[v1.UndoResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r, who := new(v1.UndoResponse), callerOf(ctx)
	edit := &nodev1.Edit{Id: req.Msg.Id, Undoes: req.Msg.Version}
	err := s.scan(ctx, func(v *store.View) error {
		r.Undone = v.AuditRecord(edit.Undoes)
		if r.Undone == nil && !req.Msg.DryRun { // the record may have been dropped since an earlier try was saved
			if r.Version = v.SavedUndo(s.author(ctx), edit); r.Version != 0 {
				r.Undone = &v1.AuditRecord{Version: edit.Undoes}
				return nil
			}
		}
		if who.role == roleTenant && r.Undone.GetActorTenant() != who.tenant { // whether or not there is such a record
			return failure(connect.CodeNotFound, "version %d is not an edit that a token of tenant %q made", edit.Undoes, who.tenant)
		} else if r.Undone == nil {
			return failure(connect.CodeNotFound, "the audit trail has no edit at version %d: `tollgate audit` lists the versions", edit.Undoes)
		}
		var refusal *store.Refusal
		edit.Changes, r.Warnings, refusal = v.Reverse(edit.Undoes)
		if refusal == nil && req.Msg.DryRun {
			refusal = v.VetUndo(s.author(ctx), edit)
		}
		if refusal != nil {
			return connect.NewError(refusalCodes[refusal.Kind], refusal)
		}
		return nil
	})
	r.Changes = edit.Changes
	if who.role == roleTenant && r.Undone != nil {
		r.Undone.Keeper = ""
	}
	if err != nil || req.Msg.DryRun {
		return respond(r, err)
	}
	if r.Version != 0 { // like any repeat, it waits until a majority knows that the first is committed
		_, err := s.commit(ctx, new(nodev1.Command))
		return respond(r, err)
	}
	saved, err := s.save(ctx, edit)
	if err != nil {
		return nil, err
	}
	r.Version = saved.Msg.Version
	// The log knows a repeat by its changes, and two edits can have the same reverse.
	var first *v1.AuditRecord
	if err := s.read(func(v *store.View) { first = v.AuditRecord(r.Version) }); err != nil {
		return nil, s.errUnknown()
	} else if first != nil && first.Undoes != edit.Undoes {
		return nil, failure(connect.CodeAlreadyExists, "the id %q was used for another edit, at version %d: choose a new id", edit.Id, r.Version)
	}
	r.Warnings = append(r.Warnings, saved.Msg.Warnings...)
	return respond(r, nil)
}

// warnOfAbsent warns of each change of a saved edit that deleted something which did not exist. That is
// no error, so that a script can run twice, but from a person it is likely to be a misspelt name.
func (s *Service) warnOfAbsent(changes []*v1.Change, version uint64, warn func(format string, args ...any)) {
	const most = 20 // changes to look at, so that a large edit is not read a second time
	changes = changes[:min(len(changes), most)]
	if !slices.ContainsFunc(changes, isDeletion) {
		return
	}
	_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
		seen := map[store.Thing]bool{}
		for i, c := range changes {
			thing := store.ThingOf(c)
			if isDeletion(c) && !seen[thing] && v.WasAbsent(thing, version) {
				warn("changes[%d]: there was no %s, so nothing was deleted", i, thing)
			}
			seen[thing] = true
		}
		return nil
	})
}

func isDeletion(c *v1.Change) bool {
	return c.GetDeleteRule() != nil || c.GetDeleteLimit() != nil || c.GetDeletePlan() != nil || c.GetDeleteIssuer() != nil
}
