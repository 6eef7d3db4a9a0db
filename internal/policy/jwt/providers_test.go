package jwt

import (
	"fmt"
	"slices"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func TestAScopeIsOnlyWhatTheIssuerGave(t *testing.T) {
	s, cache := (*Issuers)(nil).put(issuerWith("main", ed)), NewCache(100)
	for claim, want := range map[string][]string{
		`null`:               nil,
		`""`:                 nil,
		`[""]`:               nil,
		`" b  a b "`:         {"a", "b"},
		`"admin not"`:        {"admin", "not"},
		`["admin not"]`:      {"admin not"},
		`["not admin", "a"]`: {"a", "not admin"},
		`"not\u00a0admin"`:   {"not\u00a0admin"},
		`"not\tadmin"`:       {"not\tadmin"},
	} {
		text := []byte(ed.SignText(`{"iss": "https://login.example", "aud": "api", "sub": "alice", "org": "acme", "iat": 1, "exp": 2, "scope": ` + claim + `}`))
		token, flaw := s.Verify(text)
		if flaw != Sound {
			t.Errorf("%s: %v", claim, flaw)
			continue
		}
		var f Fingerprint
		f.Take(text)
		if cache.Add(&f, token, 0); !slices.Equal(token.Scopes, want) { // the cache shares lists between tokens
			t.Errorf("%s gives the scopes %q; want %q", claim, token.Scopes, want)
		}
	}
	for _, claim := range []any{5, []any{"a", 5}, map[string]string{}} {
		if _, flaw := s.Verify([]byte(ed.Sign(usual.With("scope", claim)))); flaw != BadClaims {
			t.Errorf("%v: %v", claim, flaw)
		}
	}
}

func TestIssuersWithOneIssAndAudienceEachAcceptTheirOwnTokens(t *testing.T) {
	other := jwttest.NewKey("EdDSA", ed.KeyID)
	s := (*Issuers)(nil).put(issuerWith("a", ed, rs)).put(issuerWith("b", other, es, rs))
	for want, keys := range map[string][]jwttest.Key{"a/alice": {ed, rs}, "b/alice": {other, es}} {
		for _, key := range keys {
			if token, flaw := s.Verify([]byte(key.Sign(usual))); flaw != Sound || token.Principal != want {
				t.Fatalf("a token for %s, by %s: %v, %+v", want, key.Algorithm, flaw, token)
			}
		}
	}
	if _, flaw := s.Verify([]byte(jwttest.NewKey("ES256", es.KeyID).Sign(usual))); flaw != BadSignature {
		t.Errorf("a stranger's token: %v", flaw)
	}

	text, withoutID := []byte(es.Sign(usual)), es
	withoutID.KeyID = ""
	seen, _ := s.Verify(text)
	for name, c := range map[string]struct {
		after  *Issuers
		stands bool
	}{
		"the first rotates its own key":    {s.put(issuerWith("a", other)), true},
		"the first is deleted":             {s.With(map[string]*Issuer{"a": nil}), true},
		"the first gains the key":          {s.put(issuerWith("a", es)), false},
		"the first gains it, with no kid":  {s.put(issuerWith("a", withoutID)), false},
		"the second loses it to the first": {s.put(issuerWith("a", es)).put(issuerWith("b", rs)), false},
	} {
		fresh, _ := c.after.Verify(text)
		if stands, same := c.after.Backing(seen) != nil, fresh.Principal == seen.Principal; stands != c.stands || same != c.stands {
			t.Errorf("%s: the old result stands: %v, and a new one is the same: %v", name, stands, same)
		}
	}
}

// manyNamesakes returns as many issuers as a cluster may have, with one provider that has as many keys as it may.
func manyNamesakes() (all *Issuers, rotated map[string]*Issuer) {
	var keys []jwttest.Key
	for i := range MaxKeys + 1 {
		keys = append(keys, jwttest.NewKey("EdDSA", fmt.Sprint(i)))
	}
	spec, each := issuerWith("", keys[1:]...), map[string]*Issuer{}
	for i := range 1000 {
		id := fmt.Sprint(i)
		each[id] = NewIssuer(&tollgatev1.Issuer{Id: id, Issuer: spec.Issuer, Audience: id, Jwks: spec.Jwks})
	}
	return all.With(each), map[string]*Issuer{"0": NewIssuer(issuerWith("0", keys[:MaxKeys]...))}
}

// Hashing a key allocates, so allocations show that work where a time would be unsteady.
func TestOneIssuersRotationDoesNotHashItsNamesakesKeys(t *testing.T) {
	all, rotated := manyNamesakes()
	if n := testing.AllocsPerRun(1, func() { all.With(rotated) }); n > 3000 {
		t.Errorf("it made %.0f allocations", n)
	}
}

func BenchmarkRotationAmongNamesakes(b *testing.B) {
	all, rotated := manyNamesakes()
	for b.Loop() {
		all.With(rotated)
	}
}

func TestOnlyAnAccessTokenWithNoAudienceGoesByItsClient(t *testing.T) {
	s := (*Issuers)(nil).put(issuerWith("main", ed))
	for claims, want := range map[string]Flaw{
		`"token_use": "access", "client_id": "api"`:                 Sound,
		`"token_use": "access", "client_id": "other"`:               WrongAudience,
		`"token_use": "access", "client_id": "api", "aud": "other"`: WrongAudience,
		`"token_use": "id", "client_id": "api"`:                     WrongAudience,
		`"token_use": ["access"], "client_id": "api"`:               WrongAudience,
		`"client_id": 7, "aud": "api"`:                              Sound,
	} {
		if _, flaw := s.Verify([]byte(ed.SignText(`{"iss": "https://login.example", "sub": "alice", "org": "acme", "iat": 1, "exp": 2, ` + claims + `}`))); flaw != want {
			t.Errorf("%s: %v", claims, flaw)
		}
	}
}

func TestAnIssuerThatLacksATokensKeyIsNamedOnce(t *testing.T) {
	s := (*Issuers)(nil).put(issuerWith("a", ed)).put(issuerWith("b", es))
	for _, step := range []struct {
		signer jwttest.Key
		want   []string
	}{{rs, []string{"a", "b"}}, {es, nil}} {
		s.Verify([]byte(step.signer.Sign(usual)))
		s.Verify([]byte(step.signer.Sign(usual)))
		if got := s.TakeLacking(); !slices.Equal(got, step.want) {
			t.Errorf("a token by %s names %q", step.signer.Algorithm, got)
		}
	}
}
