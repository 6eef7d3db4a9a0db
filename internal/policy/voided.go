package policy

import (
	"crypto/sha256"
	"strings"
)

// bearsOutAClaim reports whether the second half of a key's SHA-256 is among its former ids.
//
// It gets there when a tenant claims the key with that half and revokes it, and an operator voids the revocation as resting
// on a false claim. Only a gate sees the key, and so can tell that the claim was true, and that the revocation stands.
func bearsOutAClaim(key []byte, formerIDs string) bool {
	sum := sha256.Sum256(key)
	return strings.Contains(formerIDs, string(sum[IDSize:]))
}
