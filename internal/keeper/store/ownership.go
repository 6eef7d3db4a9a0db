package store

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file keeps a tenant's token away from what is an operator's: the rules that an operator
// wrote, and the scopes that an operator has reserved.

// maxReservedScopes bounds the set, which is read whole for each edit of keys with a tenant's token.
const maxReservedScopes = 1000

// vetOwnership refuses changes that a tenant's token may not make. None of the changes that it lets
// through can alter who owns a rule or which keys have a reserved scope, so each is judged on the
// state before the edit.
func (t *txn) vetOwnership(onlyTenant string, changes []*tollgatev1.Change) Result {
	if onlyTenant == "" {
		return t.vetReservations(changes)
	}
	var reserved map[string]bool
	for i, c := range changes {
		if id := ruleKind.name(c); id != "" {
			if old := t.Rule(onlyTenant, id); old != nil && !old.ByTenant {
				return refuse(Forbidden, "changes[%d]: an operator wrote the rule %q, and only an operator may replace or delete it", i, id)
			}
		}
		if c.GetPutKey() == nil && c.GetExpireKey() == nil {
			continue
		}
		if reserved == nil {
			reserved = t.reservedScopes()
		}
		if len(reserved) == 0 {
			continue
		}
		for _, scope := range t.scopesAtStake(c) {
			if reserved[scope] {
				return refuse(Forbidden, "changes[%d]: the scope %q is reserved: only an operator may give it, or change, rotate or prolong a key that has it", i, scope)
			}
		}
	}
	return Result{}
}

// scopesAtStake returns the scopes that a change of a key gives, takes away, passes on or prolongs.
func (t *txn) scopesAtStake(c *tollgatev1.Change) []string {
	_, keyID := Subject(c)
	id, _ := ParseID(keyID)
	profile, expiry := t.profileOf(id)
	if e := c.GetExpireKey(); e != nil && (e.KeepSooner || !outlasts(expiryOf(e.ExpiresAt), expiry)) {
		return nil
	}
	var predecessor *nodev1.Profile
	if id, ok := ParseID(c.GetPutKey().GetReplaces()); ok {
		predecessor, _ = t.profileOf(id)
	}
	return slices.Concat(c.GetPutKey().GetScopes(), profile.GetScopes(), predecessor.GetScopes())
}

// outlasts reports whether one expiry is later than another, where zero is never.
func outlasts(a, b uint32) bool { return b != 0 && (a == 0 || a > b) }

func (t *txn) reservedScopes() map[string]bool {
	reserved := map[string]bool{}
	t.scan(reservations.row(), after(reservations.row()), func(key, _ []byte) bool {
		reserved[string(key[1:])] = true
		return true
	})
	return reserved
}

func (t *txn) vetReservations(changes []*tollgatev1.Change) Result {
	added := map[string]bool{}
	for _, c := range changes {
		if r := c.GetReserveScope(); r != nil {
			added[r.Scope] = true
		}
	}
	if len(added) == 0 {
		return Result{}
	}
	maps.Copy(added, t.reservedScopes())
	if len(added) > maxReservedScopes {
		return refuse(Invalid, "%d scopes would be reserved, and at most %d can be: release some first", len(added), maxReservedScopes)
	}
	return Result{}
}

// signed returns a putRule that says who wrote it, whatever the request claimed.
func signed(c *tollgatev1.Change, byTenant bool) *tollgatev1.Change {
	c = proto.CloneOf(c)
	c.GetPutRule().ByTenant = byTenant
	return c
}

// ReservedScopes returns the scopes that only an operator may give, in order.
func (v *View) ReservedScopes() (scopes []string) {
	for key := range v.under(reservations.row()) {
		scopes = append(scopes, string(key[1:]))
	}
	return scopes
}
