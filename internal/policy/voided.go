package policy

import (
	"crypto/sha256"
	"crypto/sha512"
	"strings"
)

// ClaimMark returns what stands among a key's former ids for a claimed half of its SHA-256. A tenant chooses
// the half, so it is hashed, and not as keys are: the mark must not come out as another key's id.
func ClaimMark(half []byte) [IDSize]byte {
	sum := sha512.Sum512_256(half)
	return [IDSize]byte(sum[:])
}

// bearsOutAClaim reports whether the mark of the second half of a key's SHA-256 is among its former ids.
//
// It gets there when a tenant claims the key with that half and revokes it, and an operator voids the revocation as resting
// on a false claim. Only a gate sees the key, and so can tell that the claim was true, and that the revocation stands.
func bearsOutAClaim(key []byte, formerIDs string) bool {
	sum := sha256.Sum256(key)
	return WasClaimed(sum[IDSize:], formerIDs)
}

// WasClaimed reports whether the mark of the second half of a SHA-256 is among a key's former ids.
func WasClaimed(half []byte, formerIDs string) bool {
	mark := ClaimMark(half)
	return strings.Contains(formerIDs, string(mark[:]))
}
