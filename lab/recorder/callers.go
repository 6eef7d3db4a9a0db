package main

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the callers with no key: those with a JWT, and those with no credential.

var (
	issuersPublic, issuersKey, _ = ed25519.GenerateKey(nil)
	_, forgersKey, _             = ed25519.GenerateKey(nil)
	unpadded                     = base64.RawURLEncoding.EncodeToString
)

// The reason for a token with each flaw.
var tokenFlaws = map[string]string{"": "", "forged": "key_unknown", "for another API": "key_unknown", "for another tenant": "key_unknown", "from the future": "key_unknown", "expired": "key_expired"}

func signToken(subject, flaw string, issued int64) string {
	claims, key := object{"iss": "https://login.example", "aud": "api", "org": "bearers", "sub": subject, "jti": "id-" + subject, "iat": issued, "exp": issued + 86400}, issuersKey
	switch flaw {
	case "forged":
		key = forgersKey
	case "for another API":
		claims["aud"] = "other"
	case "for another tenant":
		claims["org"] = "doors"
	case "from the future":
		claims["iat"] = issued + 80000
	case "expired":
		claims["exp"] = issued + 1
	}
	return sign(claims, key)
}

func issuersKeySet() string {
	return fmt.Sprintf(`{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`, unpadded(issuersPublic))
}

func sign(claims object, key ed25519.PrivateKey) string {
	body, _ := json.Marshal(claims)
	signed := unpadded([]byte(`{"alg":"EdDSA","kid":"k"}`)) + "." + unpadded(body)
	return signed + "." + unpadded(ed25519.Sign(key, []byte(signed)))
}

// useJWTs revokes one token or subject after another, and then tries to bring it back with an undo or a new issuer.
func (p *player) useJWTs(ctx context.Context) {
	issued := wall().Unix() - 3*3600 // before any skewed clock's present
	put := object{"putIssuer": object{"id": "main", "issuer": "https://login.example", "audience": "api", "tenantClaim": "org", "tenants": []string{"bearers"},
		"jwks": issuersKeySet()}}
	p.apply(p.Token, map[string]string{"issuer": "put"}, putTenant("bearers"), put)
	var newest atomic.Int64
	subject := func(back int64) string { return fmt.Sprint("user", newest.Load()-back) }
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		every(ctx, 25*time.Millisecond, func() {
			e := &Event{Kind: "jwt", Key: subject(either[int64](0, 0, 0, 1, 5)), Who: either("", "", "", either("forged", "for another API", "for another tenant", "from the future", "expired"))}
			ask(e, pick(p.gates), map[string]string{"Authorization": "Bearer " + signToken(e.Key, e.Who, issued)}, 2*time.Second)
		})
	})
	for ; sleep(ctx, ms(300, 1000)); newest.Add(1) {
		what := either(object{"issuer": "main", "jti": "id-" + subject(0)}, object{"issuer": "main", "subject": subject(0)})
		version := p.apply(p.Token, map[string]string{"jwt/" + subject(0): "revoked"}, object{"revokeJwt": what})
		switch newest.Load() % 4 {
		case 1:
			p.admin(new(Event), pick(p.keepers), p.Token, "Undo", object{"version": version}, nil, 3*time.Second)
		case 2:
			p.apply(p.Token, map[string]string{"issuer": ""}, object{"deleteIssuer": object{"id": "main"}})
			p.apply(p.Token, map[string]string{"issuer": "put"}, put)
		}
		sleep(ctx, ms(0, 2500))
	}
}

func (c *checker) judgeJWTs() {
	for _, e := range where(c.by["jwt"], decided) {
		want, revoked := tokenFlaws[e.Who], c.at("jwt/"+e.Key, e.Version).value != ""
		if c.at("issuer", e.Version).value == "" {
			want = "key_unknown"
		} else if revoked && (want == "" || e.Who != "forged" && e.Reason == "key_revoked") {
			want = "key_revoked"
		}
		c.test("N7 a JWT is decided as its issuer and its claims say", e.Reason == want && (e.Status != 200 || e.GotTenant == "bearers"), 0, "expected "+want, e)
		if w := c.at("jwt/"+e.Key, 1<<63); w.value != "" && e.Sent >= w.acked+2*second {
			c.test("N8 no JWT is allowed 2 s after it or its subject was revoked, whatever is undone or deleted", e.Status != 200, float64(e.Sent-w.acked), "", e)
		}
	}
}

// What a stranger presents. A space is an empty header.
var strangers = map[string]string{"nothing": "", "an empty header": " ", "an empty bearer": "Bearer ", "a wrong key": "Bearer wrong", "another scheme": "Digest x"}

// callAnonymously turns the anonymous tenant off and on again, while strangers call.
func (p *player) callAnonymously(ctx context.Context) {
	rule := func(tenant, effect, path string) object {
		return object{"putRule": object{"tenant": tenant, "id": "for-strangers-" + effect, "cedar": fmt.Sprintf(`%s (principal, action, resource) when { resource.path like %q };`, effect, path)}}
	}
	set := func(on bool, more ...object) {
		p.apply(p.Token, map[string]string{"anonymous": fmt.Sprint(on)}, append([]object{{"putTenant": object{"id": "public", "anonymous": on}}}, more...)...)
	}
	set(true, rule("public", "permit", "/public/*"), rule("", "permit", "/for-customers"), rule("", "forbid", "/public/barred"))
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		for sleep(ctx, ms(3000, 9000)) {
			set(false)
			set(true)
		}
	})
	every(ctx, 40*time.Millisecond, func() {
		e := &Event{Kind: "stranger", Key: "a stranger", Path: either("/public/docs", "/public/docs", "/public/barred", "/for-customers"),
			Who: either("nothing", either("an empty header", "an empty bearer", "a wrong key", "another scheme"))}
		ask(e, pick(p.gates), map[string]string{"Authorization": strangers[e.Who]}, 2*time.Second)
	})
}

func (c *checker) judgeStrangers() {
	for _, e := range where(c.by["stranger"], decided) {
		if e.Who != "nothing" {
			c.test("N6 a bad credential is never taken for none", e.Reason == "key_unknown", 0, "", e)
			continue
		}
		want := "key_unknown"
		if c.at("anonymous", e.Version).value == "true" {
			want = map[string]string{"/public/barred": "rule", "/for-customers": "no_rule"}[e.Path]
		}
		c.test("N6 a call with no credential gets only what the anonymous tenant permits", e.Reason == want && (e.Status != 200 || e.GotTenant == "public"), 0, "expected "+want, e)
	}
}
