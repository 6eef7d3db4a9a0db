package store

import (
	"bytes"
	"encoding/hex"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A tenant that learns a key's id before the key is put could put that id itself, and revoke it for ever. An id is half of the
// key's SHA-256, and only somebody with the key knows the other half. So a tenant may claim a new key with that half, and some
// tokens must. No keeper can check a claim. But if an operator later puts the id for another tenant, with a different half,
// then the claimant never had that key, and its revocation is void. Every other revocation is final.
//
// No keeper can check the operator's half either. So the revocation is void only while the key is not the claimant's. And the
// claimed half becomes one of the key's former ids, so that gates, which see the key, can check it. If it is true they refuse the key.

// A claim is the second half of a key's SHA-256 as a tenant gave it, and then that tenant's id.
type claim []byte

func (c claim) half() []byte   { return c[:idSize] }
func (c claim) tenant() string { return string(c[idSize:]) }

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
			if !t.beforeFormat10() {
				t.set(voidedClaims.row(id), voided)
				former, _ := t.get(formerIDs.row(id))
				t.set(formerIDs.row(id), append(former, voided.half()...))
			}
		}
		t.delete(keyClaims.row(id)) // an operator has vouched for the key, so any later revocation is final
	}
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

// SessionsOf returns the sessions of some keys that are still kept, in batches. It walks through them all.
func (v *View) SessionsOf(keyIDs map[string]bool, batchSize int) (batches []*nodev1.Sessions) {
	var batch *nodev1.Sessions
	for row, owner := range v.under(sessions.row()) {
		if !keyIDs[string(owner)] {
			continue
		}
		if batch == nil || len(batch.Expiries) == batchSize {
			batch = new(nodev1.Sessions)
			batches = append(batches, batch)
		}
		batch.Expiries = append(batch.Expiries, int64(numberIn(row[1:])))
		batch.Ids, batch.Keys = append(batch.Ids, afterNumber(row[1:])...), append(batch.Keys, owner...)
	}
	return batches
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
	if onlyTenant == "" || t.inFormat8() {
		return nil
	}
	c, claimed := t.get(keyClaims.row(id))
	isFinal := t.has(revocations.row(id)) && t.claimBehindRevocation(id) == nil
	if !claimed || isFinal || claim(c).tenant() != onlyTenant {
		return nil
	}
	return c
}
