package jwt

import (
	"math"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/digest"
)

// A revocation is filed under two ids: one that goes by its issuer's id, and one that goes by that issuer's iss. So a
// revoked token stays refused if the same provider is put again, or beside it, under another id. If another provider
// has that iss too, the revocation has a Reach.
//
// These ids are in keepers' rows, so the way to derive them can change only with the format.

// Always is the latest iat that the revocation of one token refuses, which is any.
const Always = math.MaxUint32

// RevocationIDs returns the ids of a revocation, given its issuer's iss. That is empty if there is no such issuer, and the first id does not depend on it.
func RevocationIDs(r *tollgatev1.JwtRevocation, iss string) [][digest.Size]byte {
	what := revokedIn(r)
	if iss == "" {
		return [][digest.Size]byte{what.byID(r.GetIssuer())}
	}
	return [][digest.Size]byte{what.byID(r.GetIssuer()), what.byIss(iss)}
}

// A Reach is part of an iss: the tokens of some issuers, and those of any issuer for some tenants.
type Reach struct{ Issuers, Tenants []string }

// RevocationIDs returns the ids of a revocation that goes no further.
func (reach *Reach) RevocationIDs(r *tollgatev1.JwtRevocation, iss string) (ids [][digest.Size]byte) {
	for _, id := range reach.Issuers {
		ids = append(ids, revokedIn(r).byID(id))
	}
	for _, tenant := range reach.Tenants {
		ids = append(ids, revokedIn(r).byTenant(iss, tenant))
	}
	return ids
}

// revoked is a jti or a sub.
type revoked struct{ claim, value string }

func revokedIn(r *tollgatev1.JwtRevocation) revoked {
	if r.GetJti() != "" {
		return revoked{"jti", r.Jti}
	}
	return revoked{"sub", r.GetSubject()}
}

func (r revoked) by(kind, name string) [digest.Size]byte {
	return digest.Of([]byte(r.claim + " by " + kind + "\x00" + name + "\x00" + r.value))
}

func (r revoked) byID(id string) [digest.Size]byte   { return r.by("id", id) }
func (r revoked) byIss(iss string) [digest.Size]byte { return r.by("iss", iss) }
func (r revoked) byTenant(iss, tenant string) [digest.Size]byte {
	return r.by("tenant", iss+"\x00"+tenant)
}

const idsPerClaim = 3

// idsFor returns the ids under which a claim of one token may have been revoked.
func (r revoked) idsFor(issuer *tollgatev1.Issuer, tenant string) [][digest.Size]byte {
	return [][digest.Size]byte{r.byID(issuer.Id), r.byIss(issuer.Issuer), r.byTenant(issuer.Issuer, tenant)}
}

// gateLead is how far a gate's clock is taken to be ahead of the keepers' at most. Gates that are in order are within milliseconds.
const gateLead = time.Second

// IssuedThrough returns the latest iat of any token that a gate may have accepted by a time.
func IssuedThrough(now time.Time) int64 { return now.Add(Skew + gateLead).Unix() }

// RevocationIDs returns the ids of the revocations that could refuse the token.
func (t *Token) RevocationIDs() [][digest.Size]byte {
	if !t.hasJTI {
		return t.revokedBy[:idsPerClaim]
	}
	return t.revokedBy[:]
}

// WasIssuedBy reports whether the token's iat is no later than a time in Unix seconds.
func (t *Token) WasIssuedBy(seconds uint32) bool { return t.issued <= seconds }
