package store

import (
	"bytes"
	"encoding/hex"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A tenant that learns a key's id before the key is put could put that id itself, and revoke it for ever. An id is half of the
// key's SHA-256, and only somebody with the key knows the other half. So a tenant may claim a new key with that half, and some
// tokens must. No keeper can check a claim. But if an operator later puts the id for another tenant, with a different half,
// then the claimant never had that key, and its revocation is void. Every other revocation is final.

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
		if c := t.claimBehindRevocation(id); c != nil && c.tenant() != k.Tenant && !bytes.Equal(c.half(), half) {
			t.delete(revocations.row(id))
			u.Reinstated = append(u.Reinstated, id...)
		}
		t.delete(keyClaims.row(id)) // an operator has vouched for the key, so any later revocation is final
	}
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
