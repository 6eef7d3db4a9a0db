package jwt

import (
	"math"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/digest"
)

// A revocation is filed under two ids: one that goes by its issuer's id, and one that goes by that issuer's iss. So a
// revoked token stays refused if the same provider is put again, or beside it, under another id.
//
// These ids are in keepers' rows, so the way to derive them can change only with the format.

// Always is the latest iat that the revocation of one token refuses, which is any.
const Always = math.MaxUint32

// RevocationIDs returns the ids of a revocation, given its issuer's iss. That is empty if there is no such issuer, and the first id does not depend on it.
func RevocationIDs(r *tollgatev1.JwtRevocation, iss string) [][digest.Size]byte {
	if r.GetJti() != "" {
		return tokenRevocations(r.Issuer, iss, r.Jti)
	}
	return subjectRevocations(r.GetIssuer(), iss, r.GetSubject())
}

func tokenRevocations(id, iss, jti string) [][digest.Size]byte {
	return revocationIDs("jti", id, iss, jti)
}

func subjectRevocations(id, iss, subject string) [][digest.Size]byte {
	return revocationIDs("sub", id, iss, subject)
}

func revocationIDs(claim, id, iss, value string) [][digest.Size]byte {
	ids := [][digest.Size]byte{digest.Of([]byte(claim + " by id\x00" + id + "\x00" + value))}
	if iss != "" {
		ids = append(ids, digest.Of([]byte(claim+" by iss\x00"+iss+"\x00"+value)))
	}
	return ids
}

// gateLead is how far a gate's clock is taken to be ahead of the keepers' at most. Gates that are in order are within milliseconds.
const gateLead = time.Second

// IssuedThrough returns the latest iat of any token that a gate may have accepted by a time.
func IssuedThrough(now time.Time) int64 { return now.Add(Skew + gateLead).Unix() }

// RevocationIDs returns the ids of the revocations that could refuse the token.
func (t *Token) RevocationIDs() [][digest.Size]byte {
	if !t.hasJTI {
		return t.revokedBy[:2]
	}
	return t.revokedBy[:]
}

// WasIssuedBy reports whether the token's iat is no later than a time in Unix seconds.
func (t *Token) WasIssuedBy(seconds uint32) bool { return t.issued <= seconds }
