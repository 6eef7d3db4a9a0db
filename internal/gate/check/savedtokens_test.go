package check

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func TestARestartedGateAnswersForSavedTokensAsIfItHadVerifiedThem(t *testing.T) {
	key, other, folder := jwttest.NewKey("ES256", "one"), jwttest.NewKey("ES256", "one"), t.TempDir()
	var plain, bound string
	inVirtualTime(t, func(b bench) {
		b.savedTokens.folder, b.allowsBoundTokens = folder, true
		b.trust(key)
		plain, bound = key.Sign(claimsOf(1)), key.Sign(claimsOf(2).With("cnf", map[string]string{"x5t#S256": "x"}))
		b.Decide(callFrom("192.0.2.1", plain), new(Answer))
		b.Decide(callFrom("192.0.2.1", bound), new(Answer))
		b.SaveTokens()
	})
	revokeJTI := func(b bench) {
		b.trust(key)
		id := jwt.RevocationIDs(&tollgatev1.JwtRevocation{Issuer: "main", Jti: claimsOf(1)["jti"].(string)}, "")[0]
		b.must(b.update(&nodev1.Update{Version: 12, RevokedJwts: &nodev1.RevokedJwts{Ids: id[:], IssuedThrough: []uint32{jwt.Always}}}))
	}
	withdrawLater := func(b bench) {
		b.trust(key)
		b.Decide(callFrom("192.0.2.1", plain), new(Answer))
		issuer := &tollgatev1.Issuer{Id: "main", Issuer: "https://login.example", Audience: "api", TenantClaim: "org", Tenants: []string{"*"}, Jwks: jwttest.Set(other)}
		b.must(b.update(&nodev1.Update{Version: 12, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}}}}))
	}
	trust := func(k jwttest.Key) func(bench) { return func(b bench) { b.trust(k) } }
	for _, c := range []struct {
		name     string
		prepare  func(bench)
		token    string
		want     policy.Reason
		verified uint64
	}{
		{"nothing changed", trust(key), plain, policy.Allowed, 0},
		{"revoked meanwhile", revokeJTI, plain, policy.KeyRevoked, 0},
		{"bound, and no longer checked", trust(key), bound, policy.KeyUnknown, 0},
		{"its key was withdrawn meanwhile", trust(other), plain, policy.KeyUnknown, 1},
		{"its key is withdrawn afterwards", withdrawLater, plain, policy.KeyUnknown, 1},
		{"another's signature", trust(key), plain[:len(plain)-86] + bound[len(bound)-86:], policy.KeyUnknown, 1},
		{"a damaged file", func(b bench) {
			path := filepath.Join(folder, tokensFile)
			data, err := os.ReadFile(path)
			b.must(err)
			data[len(data)/2]++
			b.must(os.WriteFile(path, data, 0o600))
			b.savedTokens.earlier.Store(nil)
			b.LoadTokens()
			b.trust(key)
		}, plain, policy.Allowed, 1},
	} {
		inVirtualTime(t, func(b bench) {
			b.savedTokens.folder = folder
			b.LoadTokens()
			c.prepare(b)
			a := new(Answer)
			if b.Decide(callFrom("192.0.2.1", c.token), a); a.Reason != c.want || b.tallies.verified.Load() != c.verified {
				b.Errorf("%s: it got %q, after %d verifications", c.name, a.Reason, b.tallies.verified.Load())
			}
		})
	}
}

func TestOnlyGoodTokensEarnMoreCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	inVirtualTime(t, func(b bench) {
		key, forger := jwttest.NewKey("EdDSA", "one"), jwttest.NewKey("EdDSA", "one")
		b.trust(key)
		narrow := b.tokenTurns.freeCores
		for i, signer := range []jwttest.Key{key, forger} {
			for n := range trustedLead + 1 {
				b.Decide(callFrom("192.0.2.1", signer.Sign(claimsOf(n))), new(Answer))
			}
			if isWide := b.tokenTurns.freeCores > narrow; isWide != (i == 0) {
				b.Errorf("the turns have %d cores, and began with %d", b.tokenTurns.freeCores, narrow)
			}
		}
	})
}
