package store

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
)

// This file keeps a tenant's token away from what is an operator's: the rules that an operator
// wrote, the scopes that an operator has reserved, and the ids that a rule for all tenants names.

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
	return t.vetClaims(onlyTenant, changes)
}

// vetClaims refuses a tenant a new key whose id a rule for all tenants names. The rule may exempt that
// key, and was written for one that an operator has yet to put. The refusal is the one for a stranger's key.
func (t *txn) vetClaims(tenant string, changes []*tollgatev1.Change) (r Result) {
	claims := map[[idSize]byte]int{} // the ids of new keys, each with its position in changes
	for i, c := range changes {
		if id, ok := ParseID(c.GetPutKey().GetId()); ok && !t.has(keys.row(id)) {
			claims[[idSize]byte(id)] = i
		}
	}
	if len(claims) == 0 {
		return r
	}
	t.scanPrefix(rules.named("", ""), func(_, row []byte) bool {
		for id := range compiler.KeysNamed(string(row)) {
			if i, claimed := claims[id]; claimed {
				r = refuseStrangersKey(i, id[:], tenant)
				return false
			}
		}
		return true
	})
	return r
}

func refuseStrangersKey(position int, id []byte, tenant string) Result {
	return refuse(Forbidden, "changes[%d]: key %x is not one of tenant %q", position, id, tenant)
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
	t.scanPrefix(reservations.row(), func(key, _ []byte) bool {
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

// withAuthor makes a putRule say who wrote it, whatever the rule claims. The exceptions give a rule back to its first author:
// an undo, whose changes a keeper works out, and an operator's edit that asks for that, as a replay does.
func withAuthor(c *tollgatev1.Change, author *nodev1.Author, e *nodev1.Edit) *tollgatev1.Change {
	if c.GetPutRule() == nil {
		return c
	}
	c = proto.CloneOf(c)
	rule := c.GetPutRule()
	rule.ByTenant = author.GetTenant() != "" || rule.ByTenant && rule.Tenant != "" && (e.Undoes != 0 || e.KeepAuthors)
	return c
}

// ReservedScopes returns the scopes that only an operator may give, in order.
func (v *View) ReservedScopes() (scopes []string) {
	for key := range v.under(reservations.row()) {
		scopes = append(scopes, string(key[1:]))
	}
	return scopes
}

// IsReserved reports whether only an operator may give a scope.
func (v *View) IsReserved(scope string) bool { return v.has(reservations.row([]byte(scope))) }

// TenantsWithScopes returns, for each of some scopes, the first few tenants whose keys have ever had it. It
// reads the sets of scopes, which are kept for good, and not the keys, which may be tens of millions.
func (v *View) TenantsWithScopes(scopes map[string]bool, few int) map[string][]string {
	tenants := map[string][]string{}
	for _, value := range v.under(profiles.row()) {
		p := new(nodev1.Profile)
		v.decode(value, p)
		for _, scope := range p.Scopes {
			if scopes[scope] && len(tenants[scope]) < few && !slices.Contains(tenants[scope], p.Tenant) {
				tenants[scope] = append(tenants[scope], p.Tenant)
			}
		}
	}
	return tenants
}
