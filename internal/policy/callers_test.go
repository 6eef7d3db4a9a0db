package policy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

const iss = "https://login.example"

var (
	signer = jwttest.NewKey("ES256", "one")
	alice  = jwttest.Claims{"iss": iss, "aud": "api", "sub": "alice", "org": "acme", "jti": "j1", "scope": "read", "iat": nowSeconds - 10, "exp": nowSeconds + 60}
)

func putIssuer(id string, tenants []string, keys ...jwttest.Key) *tollgatev1.Change {
	spec := &tollgatev1.Issuer{Id: id, Issuer: iss, Audience: "api", TenantClaim: "org", Tenants: tenants, Jwks: jwttest.Set(keys...)}
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: spec}}
}

func revoking(r *tollgatev1.JwtRevocation, through uint32) *nodev1.Update {
	u := &nodev1.Update{RevokedJwts: new(nodev1.RevokedJwts)}
	for _, id := range jwt.RevocationIDs(r, iss) {
		u.RevokedJwts.Ids, u.RevokedJwts.IssuedThrough = append(u.RevokedJwts.Ids, id[:]...), append(u.RevokedJwts.IssuedThrough, through)
	}
	return u
}

func withIssuer(t testing.TB) *Policy {
	p := New(Sizes{})
	t.Cleanup(p.Close)
	advance(t, p, &nodev1.Update{Changes: changes{
		putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: true}), putTenant(&tollgatev1.Tenant{Id: "other", AllowByDefault: true}),
		putIssuer("main", []string{"acme", "later"}, signer),
	}, Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}}, Keys: keys(1, "key")})
	return p
}

// decideFully verifies the call's token if it must, as a gate does.
func decideFully(p *Policy, c *Call) *Verdict {
	v := decide(p, c)
	for v.Fault == ErrUnverified {
		p.Verify(c, now, 100, v)
		p.Decide(c, now, v)
	}
	return v
}

// want asks twice, since the second answer may come from the cache.
func want(t *testing.T, p *Policy, c *Call, reason Reason) *Verdict {
	t.Helper()
	first, second := decideFully(p, c), decideFully(p, c)
	if first.Reason != reason || second.Reason != reason {
		t.Errorf("%.30s… to %s: %q and then %q; want %q", c.Key, c.URI, first.Reason, second.Reason, reason)
	}
	return second
}

func bearing(c jwttest.Claims, edits ...func(*Call)) *Call {
	return call(signer.Sign(c), "/", edits...)
}

func TestAJWTIsDecidedAsItsTenant(t *testing.T) {
	p := withIssuer(t)
	if v := want(t, p, bearing(alice), Allowed); v.Tenant != "acme" || string(v.AppendPrincipal(nil)) != "main/alice" || fmt.Sprint(v.Scopes()) != "[read]" {
		t.Errorf("it is %s of %s, with %q", v.AppendPrincipal(nil), v.Tenant, v.Scopes())
	}
	want(t, p, bearing(alice.With("exp", nowSeconds)), KeyExpired)
	want(t, p, bearing(alice.With("iat", nowSeconds+2)), Allowed)
	want(t, p, bearing(alice.With("iat", nowSeconds+3)), KeyUnknown)
	want(t, p, bearing(alice.With("nbf", nowSeconds+3)), KeyUnknown)
	want(t, p, bearing(alice.With("org", "other")), KeyUnknown)
	want(t, p, bearing(alice.With("pad", strings.Repeat("x", 5800))), Allowed)
	want(t, p, bearing(alice.With("pad", strings.Repeat("x", 6200))), BadRequest)
	want(t, p, call(jwttest.NewKey("ES256", "one").Sign(alice), "/"), KeyUnknown)
	want(t, p, bearing(alice, minVersion(99)), VersionAhead)

	early, v := bearing(alice.With("org", "later")), new(Verdict)
	p.Verify(early, now, 100, v)
	advance(t, p, &nodev1.Update{Changes: changes{putTenant(&tollgatev1.Tenant{Id: "later", Suspended: true})}})
	if p.Decide(early, now, v); v.Fault != ErrUnverified {
		t.Errorf("a result from before its tenant was put has given %q", v.Reason)
	}
	want(t, p, early, TenantSuspended)
}

func TestABearerIsFirstTriedAsAKey(t *testing.T) {
	p, short := withIssuer(t), jwttest.NewKey("EdDSA", "")
	advance(t, p, &nodev1.Update{Changes: changes{putIssuer("main", []string{"*"}, short)}})
	token := short.Sign(alice.With("org", "other").With("jti", nil).With("scope", nil))
	if v := want(t, p, call(token, "/"), Allowed); len(token) > MaxKey || v.Tenant != "other" {
		t.Fatalf("a token of %d bytes is tenant %q's", len(token), v.Tenant)
	}
	advance(t, p, &nodev1.Update{Keys: keys(1, token)})
	if v := want(t, p, call(token, "/"), Allowed); v.Tenant != "acme" {
		t.Errorf("the key is tenant %q's", v.Tenant)
	}
	advance(t, p, &nodev1.Update{Revoked: ids(token)})
	want(t, p, call(token, "/"), KeyRevoked)
}

func TestTheCacheOutlivesNoRotationAndNoRevocation(t *testing.T) {
	p, next := withIssuer(t), jwttest.NewKey("EdDSA", "two")
	first, second, later := bearing(alice), bearing(alice.With("jti", "j2")), bearing(alice.With("jti", nil).With("iat", nowSeconds))
	for _, c := range []*Call{first, second, later} {
		want(t, p, c, Allowed)
	}
	advance(t, p, &nodev1.Update{Changes: changes{putIssuer("main", []string{"acme"}, signer, next)}})
	if v := decide(p, first); v.Reason != Allowed {
		t.Errorf("a new key has cost a known token %q", v.Reason)
	}
	advance(t, p, revoking(&tollgatev1.JwtRevocation{Issuer: "main", Jti: "j1"}, jwt.Always))
	want(t, p, first, KeyRevoked)
	want(t, p, second, Allowed)
	subject := &tollgatev1.JwtRevocation{Issuer: "main", Subject: "alice"}
	advance(t, p, revoking(subject, nowSeconds-10), revoking(subject, 5))
	want(t, p, second, KeyRevoked)
	want(t, p, later, Allowed)
	want(t, p, bearing(alice.With("sub", "j1").With("jti", "alice")), Allowed)

	gone := &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteIssuer{DeleteIssuer: &tollgatev1.IssuerRef{Id: "main"}}}
	advance(t, p, &nodev1.Update{Changes: changes{gone}})
	want(t, p, later, KeyUnknown)
	advance(t, p, &nodev1.Update{Changes: changes{putIssuer("renamed", []string{"acme"}, signer)}})
	want(t, p, first, KeyRevoked)
	want(t, p, second, KeyRevoked)
	want(t, p, later, Allowed)
	advance(t, p, &nodev1.Update{Changes: changes{putIssuer("renamed", []string{"other"}, signer)}})
	want(t, p, later, KeyUnknown)
	advance(t, p, &nodev1.Update{Changes: changes{putIssuer("renamed", []string{"acme"}, next)}})
	want(t, p, later, KeyUnknown)
}

func TestAReaderSeesARevocationExactlyFromItsVersion(t *testing.T) {
	const tokens = 200
	p, calls := withIssuer(t), make([]*Call, tokens)
	for i := range calls {
		calls[i] = bearing(alice.With("jti", fmt.Sprint(i)))
	}
	var readers sync.WaitGroup
	var done atomic.Bool
	var reached atomic.Int64
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				i := min(int(reached.Load()), tokens-1)
				if v := decideFully(p, calls[i]); (v.Reason == KeyRevoked) != (v.Version >= uint64(i)+2) {
					t.Errorf("token %d got %q at version %d", i, v.Reason, v.Version)
				}
			}
		})
	}
	for i := range calls {
		reached.Store(int64(i))
		decideFully(p, calls[i])
		advance(t, p, revoking(&tollgatev1.JwtRevocation{Issuer: "main", Jti: fmt.Sprint(i)}, jwt.Always))
	}
	done.Store(true)
	readers.Wait()
}

func TestRulesLimitsAndSessionsGoByTheSubject(t *testing.T) {
	p, secret, id := withIssuer(t), NewSessionSecret(), jwt.PrincipalID("main/alice")
	started := secret.ID()
	advance(t, p, &nodev1.Update{
		Changes: changes{
			putRule("", "only-alice", `forbid (principal, action == Action::"PUT", resource) unless { principal == Key::"main/alice" };`),
			putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "hers", Key: "main/alice", Limit: 1, WindowSeconds: 1}),
		},
		// A tenant can put a key with any id, and replace it with one that it knows.
		Profiles: []*nodev1.Profile{{Number: 2, Tenant: "acme", FormerIds: id[:]}},
		Keys:     &nodev1.Keys{Ids: append(ids("heir"), id[:]...), Profiles: []uint32{2, 1}, Expiries: []uint32{0, 0}},
		Revoked:  id[:],
		Started:  &nodev1.Sessions{Ids: started[:], Keys: id[:], Expiries: []int64{nowMillis + 1}},
	})
	bob := alice.With("sub", "bob")
	want(t, p, bearing(alice, method("PUT")), Allowed)
	want(t, p, bearing(bob, method("PUT")), Rule)
	want(t, p, call("heir", "/", method("PUT")), Rule)
	if hers, his := want(t, p, bearing(alice), Allowed), want(t, p, bearing(bob), Allowed); len(hers.Limits) != 1 || len(his.Limits) != 0 {
		t.Errorf("she is charged %v, and he %v", hers.Limits, his.Limits)
	}
	want(t, p, bearing(alice.With("jti", "renewed"), session(secret.Token(1))), Allowed)
	want(t, p, bearing(bob, session(secret.Token(1))), SessionInvalid)
}

func TestAnonymousCallers(t *testing.T) {
	p, secret := withIssuer(t), NewSessionSecret()
	tenant := func(id string, anonymous bool) *tollgatev1.Change {
		return putTenant(&tollgatev1.Tenant{Id: id, Anonymous: &anonymous})
	}
	want(t, p, call("", "/docs"), KeyUnknown)
	advance(t, p, &nodev1.Update{Changes: changes{
		tenant("public", true), putRule("public", "docs", rule("permit", `resource.path like "/docs*"`)),
		putRule("", "all", rule("permit", "true")), putRule("", "secret", rule("forbid", `resource.path == "/docs/secret"`)),
	}, Profiles: []*nodev1.Profile{{Number: 2, Tenant: "public"}}, Keys: keys(2, "its own"), Revoked: ids(""), Started: sessions("", nowMillis+1, secret)})
	if v := want(t, p, call("", "/docs"), Allowed); v.Tenant != "public" || !v.IsAnonymous() {
		t.Errorf("it is tenant %q's", v.Tenant)
	}
	want(t, p, call("", "/v1/charges"), NoRule)
	want(t, p, call("", "/docs/secret"), Rule)
	want(t, p, call("", "/docs", session(secret.Token(1))), SessionInvalid)
	want(t, p, call("", "/docs", func(c *Call) { c.BadCredential = true }), KeyUnknown)
	for _, wrong := range []string{"wrong", " ", "e..", "eyJ" + strings.Repeat("x", 300) + ".."} {
		want(t, p, call(wrong, "/docs"), KeyUnknown)
	}
	for key, reason := range map[string]Reason{"": KeyUnknown, "its own": SessionInvalid} {
		v := new(Verdict)
		if p.Identify(call(key, ""), now, v); v.Reason != reason {
			t.Errorf("a session for %q: %q", key, v.Reason)
		}
	}
	advance(t, p, &nodev1.Update{Changes: changes{tenant("next", true), tenant("public", true), tenant("public", false)}})
	if v := want(t, p, call("", "/docs"), NoRule); v.Tenant != "next" {
		t.Errorf("it is tenant %q's", v.Tenant)
	}
	advance(t, p, &nodev1.Update{Changes: changes{tenant("next", false)}})
	want(t, p, call("", "/docs"), KeyUnknown)
}

func TestARuleSeesThePlan(t *testing.T) {
	p := withIssuer(t)
	marked := putRule("", "exports", rule("forbid", `resource.path == "/export" && principal.plan != "pro" || resource.path == "/none" && principal.plan == ""`))
	marked.GetPutRule().ReadsPlan = true
	advance(t, p, &nodev1.Update{Changes: changes{marked, putRule("", "from before plans", rule("forbid", `principal has plan`))}})
	for _, plan := range []string{"", "pro", "free", "pro", ""} {
		advance(t, p, &nodev1.Update{Changes: changes{putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: true, Plan: &plan})}})
		for uri, allowed := range map[string]bool{"/": true, "/export": plan == "pro", "/none": plan != ""} {
			if v := decide(p, call("key", uri)); (v.Reason == Allowed) != allowed {
				t.Errorf("on the plan %q, %s got %q", plan, uri, v.Reason)
			}
		}
	}
}

func TestInvalidChangesOfCallers(t *testing.T) {
	issuer := func(edit func(*tollgatev1.Issuer)) *tollgatev1.Change {
		c := putIssuer("main", []string{"acme"}, signer)
		edit(c.GetPutIssuer())
		return c
	}
	at := func(url string) *tollgatev1.Change {
		return issuer(func(i *tollgatev1.Issuer) { i.Jwks, i.JwksUrl = "", url })
	}
	revoke := func(r *tollgatev1.JwtRevocation) *tollgatev1.Change {
		return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeJwt{RevokeJwt: r}}
	}
	for c, fault := range map[*tollgatev1.Change]string{
		issuer(func(i *tollgatev1.Issuer) { i.TenantClaim = "" }):                                     "",
		at("https://login.example/keys"):                                                              "",
		issuer(func(i *tollgatev1.Issuer) { i.Id = "a/b" }):                                           "id:",
		issuer(func(i *tollgatev1.Issuer) { i.Audience = "" }):                                        "audience:",
		issuer(func(i *tollgatev1.Issuer) { i.Tenants = nil }):                                        "tenants:",
		issuer(func(i *tollgatev1.Issuer) { i.Tenants = []string{"*", "acme"} }):                      "tenants:",
		issuer(func(i *tollgatev1.Issuer) { i.Tenants, i.TenantClaim = []string{"*"}, "" }):           "tenantClaim:",
		issuer(func(i *tollgatev1.Issuer) { i.JwksUrl = "https://login.example" }):                    "either",
		issuer(func(i *tollgatev1.Issuer) { i.Jwks = "{}" }):                                          "jwks:",
		at("http://login.example/keys"):                                                               "https://",
		at("https://me:secret@login.example/"):                                                        "password",
		revoke(&tollgatev1.JwtRevocation{Issuer: "main"}):                                             "either",
		revoke(&tollgatev1.JwtRevocation{Issuer: "main", Jti: "a", Subject: "b"}):                     "either",
		revoke(&tollgatev1.JwtRevocation{Issuer: iss, Jti: "a"}):                                      "not an issuer's id",
		revoke(&tollgatev1.JwtRevocation{Issuer: "main", Subject: "alice "}):                          "subject:",
		revoke(&tollgatev1.JwtRevocation{Issuer: "main", Jti: "a", IssuedThrough: timestamppb.Now()}): "issuedThrough:",
		putTenant(&tollgatev1.Tenant{Id: "public", Anonymous: new(true), AllowByDefault: true}):       "allowByDefault:",
	} {
		if err := Validate(changes{c}); (err == nil) != (fault == "") || err != nil && !strings.Contains(err.Error(), fault) {
			t.Errorf("%.100v: %v; want %q", c, err, fault)
		}
	}
}
