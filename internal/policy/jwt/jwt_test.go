package jwt

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-jose/go-jose/v4"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

var (
	rs, es, ed = jwttest.NewKey("RS256", "r"), jwttest.NewKey("ES256", "e"), jwttest.NewKey("EdDSA", "d")
	usual      = jwttest.Claims{"iss": "https://login.example", "aud": "api", "sub": "alice", "org": "acme", "iat": 100, "exp": 200, "scope": "write read"}
)

func issuerWith(id string, keys ...jwttest.Key) *tollgatev1.Issuer {
	return &tollgatev1.Issuer{Id: id, Issuer: "https://login.example", Audience: "api", TenantClaim: "org", Tenants: []string{"*"}, Jwks: jwttest.Set(keys...)}
}

func (s *Issuers) put(spec *tollgatev1.Issuer) *Issuers {
	return s.With(map[string]*Issuer{spec.Id: NewIssuer(spec)})
}

func encode(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }

func TestVerify(t *testing.T) {
	s := (*Issuers)(nil).put(issuerWith("main", rs, es, ed))
	parts := strings.Split(es.Sign(usual), ".")
	admin, _ := json.Marshal(usual.With("sub", "admin"))
	withoutID, asSecret := ed, jwttest.Key{JSONWebKey: jose.JSONWebKey{Key: []byte(jwttest.Set(rs)), KeyID: "r", Algorithm: "HS256"}}
	withoutID.KeyID = ""
	for name, c := range map[string]struct {
		token string
		want  Flaw
	}{
		"RS256":                    {rs.Sign(usual), Sound},
		"ES256":                    {es.Sign(usual), Sound},
		"EdDSA":                    {ed.Sign(usual), Sound},
		"no kid":                   {withoutID.Sign(usual), Sound},
		"a list of audiences":      {ed.Sign(usual.With("aud", []string{"other", "api"})), Sound},
		"a list of scopes":         {ed.Sign(usual.With("scope", []string{"read", "write"})), Sound},
		"times with fractions":     {ed.Sign(usual.With("iat", 100.5)), Sound},
		"no signature":             {encode(`{"alg":"none"}`) + "." + parts[1] + ".", Malformed},
		"the public key as secret": {asSecret.Sign(usual), Malformed},
		"a line break":             {parts[0] + "." + parts[1] + ".\n" + parts[2], Malformed},
		"changed claims":           {parts[0] + "." + encode(string(admin)) + "." + parts[2], BadSignature},
		"another's key":            {jwttest.NewKey("ES256", "e").Sign(usual), BadSignature},
		"an unknown kid":           {jwttest.NewKey("ES256", "x").Sign(usual), UnknownKey},
		"another algorithm's kid":  {jwttest.NewKey("ES256", "r").Sign(usual), UnknownKey},
		"another iss":              {ed.Sign(usual.With("iss", "https://login.example/")), UnknownIssuer},
		"another aud":              {ed.Sign(usual.With("aud", "API")), WrongAudience},
		"no aud":                   {ed.Sign(usual.With("aud", nil)), WrongAudience},
		"no exp":                   {ed.Sign(usual.With("exp", nil)), BadClaims},
		"exp in capitals":          {ed.Sign(usual.With("exp", nil).With("EXP", 200)), BadClaims},
		"exp as text":              {ed.Sign(usual.With("exp", "200")), BadClaims},
		"no iat":                   {ed.Sign(usual.With("iat", nil)), BadClaims},
		"no sub":                   {ed.Sign(usual.With("sub", nil)), BadClaims},
		"a sub of two lines":       {ed.Sign(usual.With("sub", "a\r\nb")), BadClaims},
		"a long sub":               {ed.Sign(usual.With("sub", strings.Repeat("a", 256))), BadClaims},
		"no tenant":                {ed.Sign(usual.With("org", nil)), BadClaims},
		"several tenants":          {ed.Sign(usual.With("org", []string{"acme"})), BadClaims},
		"a claim twice":            {ed.SignText(`{"org":"other",` + string(admin[1:])), BadClaims},
	} {
		token, flaw := s.Verify([]byte(c.token))
		if flaw != c.want || (token == nil) != (flaw != Sound) {
			t.Errorf("%s: %v; want: %v", name, flaw, c.want)
		} else if token != nil && (token.Principal != "main/alice" || token.Tenant != "acme" || !slices.Equal(token.Scopes, []string{"read", "write"})) {
			t.Errorf("%s: read as %+v", name, token)
		}
	}
}

// A gate that has seen a token must give the same answer as one that has not.
func TestAResultStandsExactlyWhileVerifyWouldRepeatIt(t *testing.T) {
	edited := func(id string, edit func(*tollgatev1.Issuer)) *tollgatev1.Issuer {
		spec := issuerWith(id, es, ed)
		edit(spec)
		return spec
	}
	renamed := ed
	renamed.KeyID = "other"
	before := (*Issuers)(nil).put(issuerWith("main", es, ed))
	text := []byte(ed.Sign(usual.With("aud", []string{"api", "web"}).With("team", "other")))
	seen, _ := before.Verify(text)
	for name, c := range map[string]struct {
		after  *Issuers
		stands bool
	}{
		"a key is added":         {before.put(issuerWith("main", rs, ed, es)), true},
		"another key goes":       {before.put(issuerWith("main", ed)), true},
		"a later namesake":       {before.put(issuerWith("next", es)), true},
		"a stranger":             {before.put(edited("a", func(i *tollgatev1.Issuer) { i.Issuer = "x" })), true},
		"its key goes":           {before.put(issuerWith("main", es)), false},
		"its key is renamed":     {before.put(issuerWith("main", renamed)), false},
		"its kid is reused":      {before.put(issuerWith("main", jwttest.NewKey("EdDSA", "d"))), false},
		"another audience":       {before.put(edited("main", func(i *tollgatev1.Issuer) { i.Audience = "x" })), false},
		"another iss":            {before.put(edited("main", func(i *tollgatev1.Issuer) { i.Issuer = "x" })), false},
		"another tenant's claim": {before.put(edited("main", func(i *tollgatev1.Issuer) { i.TenantClaim = "team" })), false},
		"an earlier namesake":    {before.put(edited("a", func(i *tollgatev1.Issuer) { i.Audience = "web" })), false},
		"deleted":                {before.With(map[string]*Issuer{"main": nil}), false},
		"deleted, one is left":   {before.put(issuerWith("next", ed)).With(map[string]*Issuer{"main": nil}), false},
	} {
		fresh, _ := c.after.Verify(text)
		same := fresh != nil && fresh.Principal == seen.Principal && fresh.Tenant == seen.Tenant
		if stands := c.after.Backing(seen) != nil; stands != c.stands || same != c.stands {
			t.Errorf("%s: the old result stands: %v, and a new one is the same: %v", name, stands, same)
		}
	}
	if before.Backing(seen) == nil {
		t.Error("a later version has changed an earlier one")
	}
}

func TestKeySets(t *testing.T) {
	asJSON := func(k jose.JSONWebKey) string { text, _ := k.MarshalJSON(); return string(text) }
	set := func(keys ...string) string { return `{"keys": [` + strings.Join(keys, ",") + `]}` }
	short, _ := rsa.GenerateKey(rand.Reader, 1024)
	forEncryption, other := rs.Public(), rs.Public()
	forEncryption.Use, other.Algorithm = "enc", "PS256"
	for text, want := range map[string]string{
		"<html>":                   "not a JSON Web Key Set",
		set():                      "not a JSON Web Key Set",
		asJSON(ed.Public()):        "not a JSON Web Key Set",
		set(asJSON(ed.JSONWebKey)): "private key",
		set(asJSON(ed.Public()), `{"kty": "oct", "k": "c2VjcmV0"}`):     "secret",
		set(asJSON(jose.JSONWebKey{Key: &short.PublicKey})):             "1024 bits",
		set(asJSON(forEncryption)):                                      "not for signatures",
		set(asJSON(other)):                                              "another algorithm",
		set(slices.Repeat([]string{asJSON(ed.Public())}, MaxKeys+1)...): "33 keys",
		jwttest.Set(ed) + strings.Repeat(" ", MaxKeySetBytes):           "longer than",
	} {
		if _, err := ParseKeySet(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: %v; want %q", text, err, want)
		}
	}
	plain, _ := ParseKeySet(jwttest.Set(es, ed))
	mixed, err := ParseKeySet("\ufeff" + set(asJSON(ed.Public()), `{"kty": "new"}`, asJSON(forEncryption), asJSON(es.Public())))
	again, _ := ParseKeySet(mixed.String())
	if err != nil || len(mixed) != 2 || mixed.String() != plain.String() || again.String() != plain.String() {
		t.Errorf("the same keys came out as %s and %s: %v", plain, mixed, err)
	}
}

func fingerprintOf(n int) *Fingerprint {
	f := new(Fingerprint)
	f.Take(fmt.Append(nil, n))
	return f
}

func (c *Cache) count(from, to int) (found int) {
	for n := from; n < to; n++ {
		if t := c.Get(fingerprintOf(n)); t != nil && t.Principal != fmt.Sprint(n) {
			panic("the cache gave another's token")
		} else if t != nil {
			found++
		}
	}
	return found
}

func (c *Cache) fill(from, to int, expires, now int64, scopes func(n int) []string) {
	for n := from; n < to; n++ {
		c.Add(fingerprintOf(n), &Token{Principal: fmt.Sprint(n), expires: expires, Scopes: scopes(n)}, now)
	}
}

func TestTheCacheHoldsWhatItSaysAndNoMore(t *testing.T) {
	const size = 5000
	none := func(int) []string { return nil }
	c := NewCache(size)
	if c.fill(0, size, 10, 0, none); c.count(0, size) < size*99/100 {
		t.Errorf("it kept %d of %d", c.count(0, size), size)
	}
	if c.fill(size, size*3/2, 20, 10, none); c.count(size, size*3/2) < size/2*99/100 || c.count(0, size) > 0 {
		t.Errorf("it kept %d live tokens of %d, and %d expired ones", c.count(size, size*3/2), size/2, c.count(0, size))
	}
	var readers sync.WaitGroup
	readers.Go(func() { c.count(0, 10*size) })
	c.fill(2*size, 10*size, 20, 10, none)
	readers.Wait()
	if kept := c.count(0, 10*size); kept > size || kept < size*9/10 {
		t.Errorf("it holds %d tokens, with room for %d", kept, size)
	}
	c.fill(0, size, 20, 10, func(n int) []string { return []string{fmt.Sprintf("%04000d", n)} })
	if bytes := c.count(0, size) * 4000; bytes > size*usualBytes {
		t.Errorf("long tokens take %d bytes", bytes)
	}
}

func FuzzVerify(f *testing.F) {
	s := (*Issuers)(nil).put(issuerWith("main", ed))
	f.Add(es.Sign(usual))
	f.Add(jwttest.NewKey("EdDSA", "d").Sign(usual))
	f.Fuzz(func(t *testing.T, text string) {
		if token, _ := s.Verify([]byte(text)); token != nil {
			t.Errorf("%q passed, and the issuer never signed it", text)
		}
		_, _ = ParseKeySet(text)
	})
}
