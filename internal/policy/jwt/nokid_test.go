package jwt

import (
	"fmt"
	"testing"

	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

// Each key that is tried allocates, so allocations count the work without a clock.
func TestAForgeryWithNoKidIsTriedAgainstFewKeys(t *testing.T) {
	var keys []jwttest.Key
	for i := range MaxKeys {
		keys = append(keys, jwttest.NewKey("ES256", fmt.Sprint("key-", i)))
	}
	for _, kid := range []string{"key-0", ""} { // the first is the control
		forged := []byte(jwttest.NewKey("ES256", kid).Sign(usual))
		work := func(keys []jwttest.Key) float64 {
			s := (*Issuers)(nil).put(issuerWith("main", keys...))
			return testing.AllocsPerRun(5, func() { s.VerifyBriefly(forged) })
		}
		if few, all := work(keys[:4]), work(keys); all > 2*few {
			t.Fatalf("with the kid %q, a forgery costs %v allocations against 4 keys, and %v against %d", kid, few, all, len(keys))
		}
	}
}

// A key can be computed to fit a signature, so any key of an earlier issuer might take the token.
func TestATokenIsVerifiedAgainWhenARivalGainsAnyKey(t *testing.T) {
	key := jwttest.NewKey("ES256", "one")
	s := (*Issuers)(nil).put(issuerWith("main", key))
	seen, _ := s.Verify([]byte(key.Sign(usual)))
	if s.Backing(seen) == nil || s.put(issuerWith("a", jwttest.NewKey("ES256", "one"))).Backing(seen) != nil {
		t.Error("the remembered result should stand until the rival has its key, and no longer")
	}
}

func TestATokenWithNoKidMayBeSignedByAnyKey(t *testing.T) {
	var keys []jwttest.Key
	for range MaxKeys {
		keys = append(keys, jwttest.NewKey("EdDSA", ""))
	}
	s := (*Issuers)(nil).put(issuerWith("main", keys...))
	for i, key := range keys {
		if _, flaw := s.Verify([]byte(key.Sign(usual))); flaw != Sound {
			t.Fatalf("a token by key %d: %v", i, flaw)
		}
	}
}
