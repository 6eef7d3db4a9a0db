package admin

import (
	"slices"
	"strings"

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
// A key that has started a session was in use, and an edit that hands a key straight back to its revoker has no other owner in mind.
func (s *Service) dropFalseProofs(who caller, changes []*v1.Change) error {
	if who.role == roleTenant || !slices.ContainsFunc(changes, func(c *v1.Change) bool { return c.GetPutKey().GetSha256() != "" }) {
		return nil
	}
	owners := map[string]string{} // by id, after the edit
	for _, c := range changes {
		owners[strings.ToLower(c.GetPutKey().GetId())] = c.GetPutKey().GetTenant()
	}
	return s.read(func(v *store.View) {
		for _, c := range changes {
			key := c.GetPutKey()
			id, _ := store.ParseID(key.GetId())
			if revoker := v.VoidedBy(key); revoker != "" && (owners[strings.ToLower(key.Id)] == revoker || v.HasSession(id)) {
				key.Sha256 = ""
			}
		}
	})
}
