package jwt

import (
	"encoding/hex"
	"math"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/digest"
)

// A revocation is filed under two ids: one that goes by its issuer's id, and one that goes by that issuer's iss. So a
// revoked token stays refused if the same provider is put again, or beside it, under another id. If another provider
// has that iss too, the second is its SparingID.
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

// SparingID returns an id that holds for a whole iss, but for the tokens of each signing key that has a SignerID of its own.
func SparingID(r *tollgatev1.JwtRevocation, iss string) [digest.Size]byte {
	return revokedIn(r).bySigner(iss, otherSigners)
}

// SignerID returns the id that takes the place of the SparingID for one key's tokens.
func SignerID(r *tollgatev1.JwtRevocation, iss, thumbprint string) [digest.Size]byte {
	return revokedIn(r).bySigner(iss, thumbprint)
}

const otherSigners = ""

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
func (r revoked) bySigner(iss, thumbprint string) [digest.Size]byte {
	return r.by("signer", iss+"\x00"+hex.EncodeToString([]byte(thumbprint)))
}

// ClaimIDs are the ids under which one claim of a token may have been revoked.
type ClaimIDs struct{ Issuer, Iss, Sparing, Signer [digest.Size]byte }

func (r revoked) idsFor(issuer *tollgatev1.Issuer, signer key) ClaimIDs {
	iss := issuer.Issuer
	return ClaimIDs{Issuer: r.byID(issuer.Id), Iss: r.byIss(iss), Sparing: r.bySigner(iss, otherSigners), Signer: r.bySigner(iss, signer.material)}
}

// gateLead is how far a gate's clock is taken to be ahead of the keepers' at most. Gates that are in order are within milliseconds.
const gateLead = time.Second

// IssuedThrough returns the latest iat of any token that a gate may have accepted by a time.
func IssuedThrough(now time.Time) int64 { return now.Add(Skew + gateLead).Unix() }

// RevocationIDs returns the ids of the revocations that could refuse the token.
func (t *Token) RevocationIDs() []ClaimIDs {
	if !t.hasJTI {
		return t.revokedBy[:1]
	}
	return t.revokedBy[:]
}

// WasIssuedBy reports whether the token's iat is no later than a time in Unix seconds.
func (t *Token) WasIssuedBy(seconds uint32) bool { return t.issued <= seconds }
