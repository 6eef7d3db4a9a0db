package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// Why asks this for the version at which a call was refused.
func TestAJWTsFirstRevocationIsStillFoundAfterASecond(t *testing.T) {
	play := func(t *testing.T, isRepeated bool) {
		const revocation = `{"revokeJwt":{"issuer":"main","jti":"j1"}}`
		r := open(t, vfs.NewMem())
		first := r.saves(edit("", revocation)).Version
		if isRepeated {
			r.saves(edit("", revocation))
		}
		revoked := jwt.RevocationIDs(&v1.JwtRevocation{Issuer: "main", Jti: "j1"}, "")[0]
		r.view(func(v *View) {
			if got := v.JWTRevokedAt(revoked[:], first); got != first {
				t.Errorf("a refusal at version %d is put down to version %d", first, got)
			}
		})
	}
	t.Run("once", func(t *testing.T) { play(t, false) })
	t.Run("twice", func(t *testing.T) {
		play(t, true)
	})
}
