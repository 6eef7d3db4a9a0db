package store

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// edit applies all of an edit's changes, or none. Its first half checks, and returns at the first refusal. Its second half writes.
//
// Here and below, onlyTenant is the tenant whose token sent the edit, or empty if an operator did.
func (t *txn) edit(author *nodev1.Author, e *nodev1.Edit) Result {
	if first := t.firstOf(t.head, author, e); first != nil {
		if !bytes.Equal(first.Digest, e.Digest) {
			return refuse(Conflict, "the id %q was used for other changes, at version %d: choose a new id", e.Id, first.Version)
		}
		return Result{Version: first.Version}
	}
	if r := t.vetUndo(author, e); r.Refusal != nil {
		return r
	}
	if r := t.vetCondition(author.GetTenant(), e); r.Refusal != nil {
		return r
	}
	if r := t.vet(author.GetTenant(), e.Changes); r.Refusal != nil {
		return r
	}
	if !t.MayRevoke(author, e.Revocations) {
		// Its keeper found room, which other edits have taken since. A keeper that looks again may find the keys.
		return refuse(Busy, "%s has just reached its bound on revocations of unknown ids: send this again, with the same id", author.GetActor())
	}
	inherited, r := t.inheritances(author.GetTenant(), e.Changes)
	if r.Refusal != nil {
		return r
	}
	// By now every key that the edit names is known to be its author's, so a refusal tells of no stranger's scopes.
	if r := t.vetOwnership(author.GetTenant(), e.Changes); r.Refusal != nil {
		return r
	}
	if r := t.vetProofs(author, e.Changes); r.Refusal != nil {
		return r
	}
	added := t.additions(author.GetTenant(), e.Changes, inherited)
	if r := added.vet(); r.Refusal != nil {
		return r
	}
	if r := t.vetIssuers(author, e.Changes); r.Refusal != nil {
		return r
	}
	anonymousTenant, r := t.anonymousAfter(e.Changes)
	if r.Refusal != nil {
		return r
	}
	planned := t.planEditOf(e.Changes)
	if r := t.vetPlans(planned, e.Changes); r.Refusal != nil {
		return r
	}
	if r := t.vetParents(e.Changes); r.Refusal != nil {
		return r
	}
	granted, r := t.vetGrants(e.Changes, planned)
	if r.Refusal != nil {
		return r
	}
	// recount is the last check, because it writes the new counts if they pass.
	if r := t.recount(author.GetTenant(), e.Changes); r.Refusal != nil || t.isDryRun {
		return r
	}

	// Nothing can refuse the edit from here on.
	before := t.savePast(author.GetTenant(), e.Changes)
	t.saveAdditions(added)
	t.saveInheritances(inherited)
	t.countUnknown(author, e.Revocations)
	t.foreseeHomes(e.Changes)
	u := new(nodev1.Update)
	for _, c := range e.Changes {
		t.writeChange(author.GetTenant(), withAuthor(c, author, e), u)
	}
	t.restoreVoided(u)
	t.stampSections(author.GetTenant(), e.Changes)
	t.editPlans(planned, u)
	t.writeGrants(granted)
	t.markFiled(e.Changes, e.FromFiles && author.GetTenant() == "")
	t.saveAnonymous(anonymousTenant)
	t.writeIssuers(author, e, u)
	t.recordKeys(author, e.Changes, u.Keys, before)
	t.saveReceipt(editReceipt(author), e.Id, &nodev1.Receipt{Version: t.entry.Index, Digest: e.Digest})
	t.recordEdit(author, e, before.bytes())
	return t.publish(u)
}

// maxKeyReads bounds the keys that an edit needs to read. Each is a cold read among millions,
// on every keeper, while proofs wait: enough of them would leave every gate without a lease.
const maxKeyReads = 1000

// mustRead reports whether a change depends on what its key is now.
func mustRead(onlyTenant string, c *tollgatev1.Change) bool {
	return c.GetExpireKey() != nil || c.GetPutKey().GetReplaces() != "" || c.GetPutKey().GetIfNoWider() || c.GetPutKey().GetSha256() != "" ||
		onlyTenant != "" && (c.GetPutKey() != nil || c.GetRevokeKey() != nil)
}

// vet refuses changes that name a tenant or a key that does not exist, or a key that is not the author's.
// A tenant or key that an earlier change of the same edit puts counts as existing.
func (t *txn) vet(onlyTenant string, changes []*tollgatev1.Change) Result {
	knownTenants := map[string]bool{}
	knownKeys := map[string]bool{}
	reads := 0
	for i, c := range changes {
		tenant, keyID := Subject(c)
		if tenant != "" && !knownTenants[tenant] {
			if c.GetPutTenant() == nil && !t.has(tenants.row([]byte(tenant))) {
				return refuse(Invalid, "changes[%d]: unknown tenant %q: check its id, or put the tenant first", i, tenant)
			}
			knownTenants[tenant] = true
		}
		if c.GetPutKey() == nil && c.GetRevokeKey() == nil && c.GetExpireKey() == nil {
			continue
		}
		id, ok := ParseID(keyID)
		if !ok {
			return refuse(Invalid, "changes[%d]: a key's id is 32 hex digits", i)
		}
		if mustRead(onlyTenant, c) {
			reads++
			if reads > maxKeyReads {
				return refuse(Invalid, "changes[%d]: too large: at most %d keys can be expired or rotated at once, or changed with a tenant's token; send them in parts", i, maxKeyReads)
			}
			if !knownKeys[string(id)] {
				if r := t.vetKey(onlyTenant, i, c, id); r.Refusal != nil {
					return r
				}
			}
			if key := c.GetPutKey(); key.GetIfNoWider() && t.widens(key, id) {
				return refuse(Precondition, "changes[%d]: this would give key %x more than it has now: read it again", i, id)
			}
		}
		if c.GetPutKey() != nil {
			knownKeys[string(id)] = true
		}
	}
	return Result{}
}

func (t *txn) vetKey(onlyTenant string, i int, c *tollgatev1.Change, id []byte) Result {
	switch profile, _ := t.profileOf(id); {
	case profile == nil && c.GetPutKey() != nil:
	case onlyTenant != "" && profile.GetTenant() != onlyTenant:
		return refuseStrangersKey(i, id, onlyTenant)
	case profile == nil:
		return refuse(Invalid, "changes[%d]: unknown key %x", i, id)
	}
	return Result{}
}

// widens reports whether putting a key would let it do anything that it cannot do now.
func (t *txn) widens(key *tollgatev1.Key, id []byte) bool {
	profile, expiry := t.profileOf(id)
	return profile.GetTenant() != key.Tenant || outlasts(expiryOf(key.ExpiresAt), expiry) ||
		slices.ContainsFunc(key.Scopes, func(scope string) bool { return !slices.Contains(profile.Scopes, scope) })
}

// Subject returns the tenant and the key that a change names, where it names them.
func Subject(c *tollgatev1.Change) (tenant, keyID string) {
	switch c := c.GetKind().(type) {
	case *tollgatev1.Change_PutTenant:
		return c.PutTenant.GetId(), ""
	case *tollgatev1.Change_SuspendTenant:
		return c.SuspendTenant.GetId(), ""
	case *tollgatev1.Change_ResumeTenant:
		return c.ResumeTenant.GetId(), ""
	case *tollgatev1.Change_PutKey:
		return c.PutKey.GetTenant(), c.PutKey.GetId()
	case *tollgatev1.Change_RevokeKey:
		return "", c.RevokeKey.GetId()
	case *tollgatev1.Change_ExpireKey:
		return "", c.ExpireKey.GetId()
	case *tollgatev1.Change_PutRule:
		return c.PutRule.GetTenant(), ""
	case *tollgatev1.Change_DeleteRule:
		return c.DeleteRule.GetTenant(), ""
	case *tollgatev1.Change_PutLimit:
		return c.PutLimit.GetTenant(), ""
	case *tollgatev1.Change_DeleteLimit:
		return c.DeleteLimit.GetTenant(), ""
	case *tollgatev1.Change_GrantUnits:
		return c.GrantUnits.GetTenant(), ""
	case *tollgatev1.Change_CancelGrant:
		return c.CancelGrant.GetTenant(), ""
	}
	return "", ""
}

// ParseID reads the id of a key or of a session.
func ParseID(s string) ([]byte, bool) {
	id, err := hex.DecodeString(s)
	return id, err == nil && len(id) == idSize
}

// writeChange writes one change that has been vetted, and adds it to u.
func (t *txn) writeChange(onlyTenant string, c *tollgatev1.Change, u *nodev1.Update) {
	tenant, keyID := Subject(c)
	id, _ := ParseID(keyID)
	totals := t.head.Totals
	switch kind := c.GetKind().(type) {
	case *tollgatev1.Change_PutKey:
		if !mustRead(onlyTenant, c) || !t.has(keys.row(id)) { // gates size their tables by this count
			totals.Keys++
		}
		t.noteProof(onlyTenant, id, kind.PutKey, u)
		former, _ := t.get(formerIDs.row(id))
		t.putKey(id, t.profile(tenant, kind.PutKey.Scopes, former, u), expiryOf(kind.PutKey.ExpiresAt), u)
	case *tollgatev1.Change_ExpireKey:
		profile, old := t.profileOf(id)
		expiry := expiryOf(kind.ExpireKey.ExpiresAt)
		if kind.ExpireKey.KeepSooner && outlasts(expiry, old) {
			expiry = old
		}
		t.putKey(id, profile.GetNumber(), expiry, u)
	case *tollgatev1.Change_RevokeKey:
		t.set(revocations.row(id), append(number(t.entry.Index), t.claimOfRevoker(onlyTenant, id)...))
		u.Revoked = append(u.Revoked, id...)
	case *tollgatev1.Change_PutTenant:
		old := t.Tenant(tenant)
		whole := afterPut(old, kind.PutTenant)
		t.moveChild(old, whole)
		t.putTenant(whole, u)
	case *tollgatev1.Change_SuspendTenant, *tollgatev1.Change_ResumeTenant:
		whole := cmp.Or(t.Tenant(tenant), &tollgatev1.Tenant{Id: tenant})
		whole.Suspended = c.GetSuspendTenant() != nil
		t.putTenant(whole, u)
	case *tollgatev1.Change_PutIssuer, *tollgatev1.Change_DeleteIssuer, *tollgatev1.Change_RevokeJwt: // writeIssuers writes them
	case *tollgatev1.Change_PutPlan, *tollgatev1.Change_DeletePlan: // editPlans writes them, after the rest
	case *tollgatev1.Change_GrantUnits, *tollgatev1.Change_CancelGrant: // writeGrants writes them, after that
	case *tollgatev1.Change_PutRule:
		t.putChange(rules.named(tenant, kind.PutRule.Id), c, &totals.Rules, u)
	case *tollgatev1.Change_DeleteRule:
		t.deleteChange(rules.named(tenant, kind.DeleteRule.Id), c, &totals.Rules, u)
	case *tollgatev1.Change_ReserveScope:
		t.set(reservations.row([]byte(kind.ReserveScope.Scope)), nil)
	case *tollgatev1.Change_ReleaseScope:
		t.delete(reservations.row([]byte(kind.ReleaseScope.Scope)))
	case *tollgatev1.Change_PutLimit:
		t.putLimit(kind.PutLimit, u)
		t.putChange(limits.named(tenant, kind.PutLimit.Name), c, &totals.Limits, u)
	case *tollgatev1.Change_DeleteLimit:
		t.retireAccount(t.Limit(tenant, kind.DeleteLimit.Name))
		t.deleteChange(limits.named(tenant, kind.DeleteLimit.Name), c, &totals.Limits, u)
	case nil: // an empty change, which the admin API refuses
	default:
		t.check(fmt.Errorf("the change %T is %w", kind, known.ErrUnknown))
	}
}

// afterPut returns a tenant as a putTenant leaves it. old is nil if it is new. A field that is off or empty is left unset.
func afterPut(old, put *tollgatev1.Tenant) *tollgatev1.Tenant {
	whole := &tollgatev1.Tenant{Id: put.Id, AllowByDefault: put.AllowByDefault}
	if old != nil {
		whole.Suspended, whole.Plan, whole.Anonymous, whole.Home, whole.Parent = old.Suspended, old.Plan, old.Anonymous, old.Home, old.Parent
		if put.KeepDefault {
			whole.AllowByDefault = old.AllowByDefault
		}
	}
	whole.Plan, whole.Anonymous = replaced(whole.Plan, put.Plan), replaced(whole.Anonymous, put.Anonymous)
	whole.Home, whole.Parent = replaced(whole.Home, put.Home), replaced(whole.Parent, put.Parent)
	return whole
}

// replaced returns an optional field after a change, which leaves it as it is unless it sets it.
func replaced[T comparable](old, put *T) *T {
	var zero T
	switch {
	case put == nil:
		return old
	case *put == zero:
		return nil
	}
	return put
}

// putTenant writes the tenant whole, which is how gates get it.
func (t *txn) putTenant(whole *tollgatev1.Tenant, u *nodev1.Update) {
	t.putChange(tenants.row([]byte(whole.Id)), &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: whole}}, &t.head.Totals.Tenants, u)
}

func (t *txn) putChange(key []byte, c *tollgatev1.Change, total *uint64, u *nodev1.Update) {
	if !t.has(key) {
		*total++
	}
	t.set(key, append(number(t.entry.Index), t.encode(c)...))
	u.Changes = append(u.Changes, c)
}

func (t *txn) deleteChange(key []byte, c *tollgatev1.Change, total *uint64, u *nodev1.Update) {
	if t.has(key) {
		*total--
		t.delete(key)
		u.Changes = append(u.Changes, c)
	}
}

func (t *txn) putKey(id []byte, profile, expiry uint32, u *nodev1.Update) {
	t.set(keys.row(id), appendKeyValue(nil, profile, expiry))
	if u.Keys == nil {
		u.Keys = new(nodev1.Keys)
	}
	appendKey(u.Keys, id, profile, expiry)
}

func appendKey(k *nodev1.Keys, id []byte, profile, expiry uint32) {
	k.Ids = append(k.Ids, id...)
	k.Profiles = append(k.Profiles, profile)
	k.Expiries = append(k.Expiries, expiry)
}

// profile returns the number of a profile: a tenant, scopes and former ids, which many keys can share. If it is new, it is added to u.
func (t *txn) profile(tenant string, scopes []string, former []byte, u *nodev1.Update) uint32 {
	name := profileName(tenant, scopes, former)
	if n, found := t.get(name); found {
		return uint32(numberIn(n))
	}
	t.head.Profiles++
	p := &nodev1.Profile{Number: t.head.Profiles, Tenant: tenant, Scopes: scopeSet(scopes), FormerIds: former}
	t.put(profiles.row(number(p.Number)), p)
	t.set(name, number(p.Number))
	u.Profiles = append(u.Profiles, p)
	return p.Number
}

// expiryOf returns Unix seconds, where zero is never. A time long past must not come out as zero.
func expiryOf(at *timestamppb.Timestamp) uint32 {
	if at == nil {
		return 0
	}
	return uint32(min(max(at.Seconds, 1), math.MaxUint32))
}
