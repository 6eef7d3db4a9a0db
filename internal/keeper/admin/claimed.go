package admin

import (
	"context"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// warnOfRevoked warns of the first key that a saved edit has put, and that was revoked before that edit.
//
// A tenant that learns a key's id before the key is put can put that id itself, and revoke it. A revocation is
// for ever, so the key then never works for its real owner. Putting a revoked key must succeed, or a file of
// keys could not be applied again. So the operator is told, and can hand out another key.
func (s *Service) warnOfRevoked(changes []*v1.Change, version uint64, warn func(format string, args ...any)) {
	if !slices.ContainsFunc(changes, func(c *v1.Change) bool { return c.GetPutKey() != nil }) {
		return
	}
	_ = s.read(func(v *store.View) { // the edit is saved, whatever the disk says now
		for i, c := range changes {
			id, ok := store.ParseID(c.GetPutKey().GetId())
			if !ok {
				continue
			}
			if revoked := v.RevokedAt(id); revoked != 0 && revoked < version {
				warn("changes[%d]: key %x was revoked at version %d, before it was put, and stays revoked: "+
					"make another key, and see who revoked this one in `tollgate audit`", i, id, revoked)
				break
			}
		}
	})
}

// dropFalseProofs takes the sha256 out of each putKey that would void a revocation which is plainly honest, so the key stays revoked.
// An edit that hands a key straight back to its revoker has no other owner in mind.
func (s *Service) dropFalseProofs(who caller, changes []*v1.Change) error {
	if !who.mayVoid(changes) {
		return nil
	}
	owners := map[string]string{} // by id, after the edit
	for _, c := range changes {
		owners[strings.ToLower(c.GetPutKey().GetId())] = c.GetPutKey().GetTenant()
	}
	return s.read(func(v *store.View) {
		for _, c := range changes {
			key := c.GetPutKey()
			if revoker := v.VoidedBy(key); revoker != "" && owners[strings.ToLower(key.Id)] == revoker {
				key.Sha256 = ""
			}
		}
	})
}

// mayVoid reports whether some changes have an operator's proof of a key.
func (who caller) mayVoid(changes []*v1.Change) bool {
	return who.role != roleTenant && slices.ContainsFunc(changes, func(c *v1.Change) bool { return c.GetPutKey().GetSha256() != "" })
}

// endSessionsOfVoided ends the sessions of each key whose revocation some changes would void, so that they do not come back with it.
// They are dead already, so nothing is lost if the changes are then refused.
func (s *Service) endSessionsOfVoided(ctx context.Context, changes []*v1.Change) error {
	if !callerOf(ctx).mayVoid(changes) {
		return nil
	}
	var batches []*nodev1.Sessions
	err := s.read(func(v *store.View) {
		voided := map[string]bool{}
		for _, c := range changes {
			if id, ok := store.ParseID(c.GetPutKey().GetId()); ok && v.VoidedBy(c.GetPutKey()) != "" {
				voided[string(id)] = true
			}
		}
		if len(voided) > 0 {
			batches = slices.Collect(v.SessionsOf(func(id []byte) bool { return voided[string(id)] }, endedAtOnce))
		}
	})
	for i := 0; i < len(batches) && err == nil; i++ {
		_, err = s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: &nodev1.SessionBatch{End: batches[i]}}})
	}
	return err
}

// endedAtOnce is how many sessions take a few milliseconds of the log.
const endedAtOnce = 500
