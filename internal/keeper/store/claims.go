package store

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A tenant that learns a key's id before the key is put could put that id itself, and revoke it for ever. An id is half of the
// key's SHA-256, and only somebody with the key knows the other half. So a tenant may claim a new key with that half, and some
// tokens must. No keeper can check a claim. But if an operator later puts the id for another tenant, with a different half,
// then the claimant never had that key, and its revocation is void. Every other revocation is final.
//
// No keeper can check the operator's half either. So the revocation is void only while the key is not the claimant's. And the
// claim's mark becomes one of the key's former ids, so that gates, which see the key, can check it. If it is true they refuse the key.

// A claim is the second half of a key's SHA-256 as a tenant gave it, and then that tenant's id.
type claim []byte

func (c claim) half() []byte   { return c[:idSize] }
func (c claim) tenant() string { return string(c[idSize:]) }

func (c claim) mark() []byte {
	mark := policy.ClaimMark(c.half())
	return mark[:]
}

// secondHalf returns nil if a putKey has no SHA-256.
func secondHalf(k *tollgatev1.Key) []byte {
	if sum, err := hex.DecodeString(k.GetSha256()); err == nil && len(sum) == 2*idSize {
		return sum[idSize:]
	}
	return nil
}

// vetProofs refuses a new key with no SHA-256, if its author's token must prove its keys.
func (t *txn) vetProofs(author *nodev1.Author, changes []*tollgatev1.Change) Result {
	if author.GetTenant() == "" || !t.Token(author.GetToken()).GetProvesKeys() {
		return Result{}
	}
	for i, c := range changes {
		if id, ok := ParseID(c.GetPutKey().GetId()); ok && secondHalf(c.GetPutKey()) == nil && !t.has(keys.row(id)) {
			return refuse(Forbidden, "changes[%d]: this token must prove that it has each new key: send putKey.sha256, with all 64 hex digits of the key's SHA-256", i)
		}
	}
	return Result{}
}

// noteProof is told of a key that is about to be put. It keeps a tenant's claim, or voids the revocation that a false one made.
func (t *txn) noteProof(onlyTenant string, id []byte, k *tollgatev1.Key, u *nodev1.Update) {
	half := secondHalf(k)
	switch {
	case half == nil:
	case onlyTenant != "":
		if !t.has(keys.row(id)) {
			t.set(keyClaims.row(id), append(half, onlyTenant...))
		}
	default:
		if t.VoidedBy(k) != "" {
			voided := t.claimBehindRevocation(id)
			t.delete(revocations.row(id))
			u.Reinstated = append(u.Reinstated, id...)
			t.set(voidedClaims.row(id), voided)
			t.addMark(id, voided.mark())
		}
		t.delete(keyClaims.row(id)) // an operator has vouched for the key, so any later revocation is final
	}
}

// addMark puts a claim's mark among a key's former ids, and returns them. Gates get it when the key is next put.
func (t *txn) addMark(id, mark []byte) []byte {
	former, _ := t.get(formerIDs.row(id))
	if !bytes.Contains(former, mark) {
		former = slices.Concat(former, mark)
		t.set(formerIDs.row(id), former)
	}
	return former
}

// KeyWithHalf is Key for somebody who may have the second half of its SHA-256, and so can tell what a gate can.
func (v *View) KeyWithHalf(id, half []byte) *tollgatev1.KeyInfo {
	info := v.Key(id)
	if info.GetMaybeRevoked() && half != nil {
		profile, _ := v.profileOf(id)
		info.Revoked, info.MaybeRevoked = policy.WasClaimed(half, string(profile.GetFormerIds())), false
	}
	return info
}

// restoreClaims gives keys their marks again, also those that are yet to be put.
func (t *txn) restoreClaims(author *nodev1.Author, claims []*tollgatev1.VoidedClaim) Result {
	former := inheritances{}
	for _, c := range claims {
		id, isID := ParseID(c.Id)
		if mark, isMark := ParseID(c.Mark); isID && isMark {
			former[string(id)] = t.addMark(id, mark)
		}
	}
	u := new(nodev1.Update)
	for _, key := range slices.Sorted(maps.Keys(former)) {
		id := []byte(key)
		if old, expiry := t.profileOf(id); old != nil {
			profile := t.profile(old.Tenant, old.Scopes, former[key], u)
			t.putKey(id, profile, expiry, u)
			t.set(indexEntryOf(profile, id).appendRow(nil), nil)
		}
	}
	t.record(author, &tollgatev1.AuditRecord{Summary: "restore the claims behind voided revocations"}, nil, 0)
	return t.publish(u)
}

// voidedClaim describes the claim behind a key's voided revocation.
func (r *reader) voidedClaim(id []byte) *tollgatev1.VoidedClaim {
	voided := &tollgatev1.VoidedClaim{Id: hex.EncodeToString(id)}
	if c, found := r.get(voidedClaims.row(id)); found {
		voided.Mark = hex.EncodeToString(claim(c).mark())
	}
	return voided
}

// restoreVoided revokes again each key of an update that has gone back to the tenant which had revoked it. There are seldom any to look at.
func (t *txn) restoreVoided(u *nodev1.Update) {
	if u.Keys == nil {
		return
	}
	revokers := map[string]string{}
	t.scanPrefix(voidedClaims.row(), func(key, voided []byte) bool {
		revokers[string(key[1:])] = claim(voided).tenant()
		return true
	})
	for id := range slices.Chunk(u.Keys.Ids, idSize) {
		revoker, isVoid := revokers[string(id)]
		if !isVoid || t.has(revocations.row(id)) {
			continue
		}
		if profile, _ := t.profileOf(id); profile.GetTenant() == revoker {
			t.set(revocations.row(id), number(t.entry.Index))
			u.Revoked = append(u.Revoked, id...)
		}
	}
}

// VoidedBy returns the tenant whose revocation an operator's putKey would void, or "".
func (r *reader) VoidedBy(k *tollgatev1.Key) string {
	id, _ := ParseID(k.GetId())
	if half := secondHalf(k); half != nil {
		if c := r.claimBehindRevocation(id); c != nil && c.tenant() != k.Tenant && !bytes.Equal(c.half(), half) {
			return c.tenant()
		}
	}
	return ""
}

// claimBehindRevocation returns the claim on which a key's revocation rests, or nil if that is final or there is none.
func (r *reader) claimBehindRevocation(id []byte) claim {
	if value, _ := r.get(revocations.row(id)); len(afterNumber(value)) > idSize {
		return afterNumber(value)
	}
	return nil
}

// claimOfRevoker returns the claim on which a new revocation rests, or nil if it is to be final.
func (t *txn) claimOfRevoker(onlyTenant string, id []byte) claim {
	if onlyTenant == "" {
		return nil
	}
	c, claimed := t.get(keyClaims.row(id))
	isFinal := t.has(revocations.row(id)) && t.claimBehindRevocation(id) == nil
	if !claimed || isFinal || claim(c).tenant() != onlyTenant {
		return nil
	}
	return c
}
