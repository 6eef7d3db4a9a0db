package data

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/record"
)

// Keyless is the callers that have no key, with their issuer and their tenants. Every process of a run makes the same.
type Keyless struct {
	Callers []record.Caller
	tokens  []string // one for each

	prefix  string
	signers []jwttest.Key
}

const (
	tokenTenants = 8
	subjects     = 600 // each has an earlier token and a later one
	firstToken   = 2   // after the caller with no credential, and the one with an empty one
)

var keylessPlans = []string{"", "basic", "full"}

func newKeyless(d *Set) *Keyless {
	k := &Keyless{prefix: d.Prefix(), tokens: make([]string, firstToken)}
	k.Callers = []record.Caller{{Credential: record.NoCredential}, {Credential: record.EmptyCredential}}
	var forgers []jwttest.Key
	for n := range 3 {
		k.signers, forgers = append(k.signers, k.signer(n, "real")), append(forgers, k.signer(n, "forged"))
	}
	for n := range 2 * subjects {
		subject, signer := n/2, n%len(k.signers)
		c := record.Caller{
			Credential: record.JWT, Signer: k.signers[signer].KeyID, Issuer: k.issuerID(), Audience: "api", Tenant: k.tenant(subject % tokenTenants),
			Subject: fmt.Sprint("user-", subject), ID: fmt.Sprint("token-", n), Scopes: [][]string{ReadWrite, readOnly}[subject%3/2], Issued: longAgo + int64(n%2), Expires: farFuture,
		}
		key := k.signers[signer]
		switch n % 61 {
		case 0:
			c.Forged, key = true, forgers[signer]
		case 1:
			c.Expires = longAgo + 60
		case 2:
			c.Issued = farFuture - 60
		case 3:
			c.Audience = "another"
		case 4:
			c.Tenant = d.Tenant(0) // which the issuer may not name
		}
		k.Callers, k.tokens = append(k.Callers, c), append(k.tokens, key.Sign(jwttest.Claims{
			"iss": c.Issuer, "aud": c.Audience, "org": c.Tenant, "sub": c.Subject, "jti": c.ID, "scope": strings.Join(c.Scopes, " "), "iat": c.Issued, "exp": c.Expires,
		}))
	}
	return k
}

// signer derives the nth key of the issuer, or of a forger. There is none for RS256, since those cannot be derived.
func (k *Keyless) signer(n int, whose string) jwttest.Key {
	secret := sha256.Sum256(fmt.Append(nil, k.prefix, whose, n))
	key := jose.JSONWebKey{KeyID: fmt.Sprint("key-", n), Algorithm: "EdDSA", Key: ed25519.NewKeyFromSeed(secret[:])}
	if curved, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]); n == 0 && err == nil {
		key.Algorithm, key.Key = "ES256", curved
	}
	return jwttest.Key{JSONWebKey: key}
}

func (k *Keyless) issuerID() string    { return k.prefix + "issuer" }
func (k *Keyless) tenant(n int) string { return fmt.Sprint(k.prefix, "tokens.", n) }
func (k *Keyless) public() string      { return k.prefix + "public" }

// Draw draws a caller. A fifth have no credential, and a few an empty one.
func (k *Keyless) Draw(r *rand.Rand) uint32 {
	switch n := r.IntN(100); {
	case n < 20:
		return record.FirstCaller
	case n < 24:
		return record.FirstCaller + 1
	}
	return k.drawToken(r)
}

func (k *Keyless) drawToken(r *rand.Rand) uint32 {
	return record.FirstCaller + firstToken + r.Uint32N(2*subjects)
}

// AppendCredential appends what a call's Key stands for, and reports whether the call presents anything, even an empty credential.
func (d *Set) AppendCredential(dst []byte, key uint32) (_ []byte, presents bool) {
	if key < record.FirstCaller {
		return record.AppendKey(dst, d.Seed, key), true
	}
	return append(dst, d.Keyless.tokens[key-record.FirstCaller]...), key != record.FirstCaller
}

// Policy puts the issuer, the tenants, and their plans, rules and limits.
func (k *Keyless) Policy() record.Edits {
	const anyone = "(principal, action, resource)"
	all := record.Edits{k.putIssuer(-1, tokenTenants), k.setAnonymous(true),
		putRule(k.public(), "prices", `permit `+anyone+` when { resource.path like "/v1/p*" || resource.path like "/admin/*" };`),
		PutLimit(&tollgatev1.Limit{Tenant: k.public(), Name: "strangers", Limit: 100, WindowSeconds: 10}),
		putRule("", "lab-accounts", `permit `+anyone+` when { resource.path like "/v1/accounts/*" };`),
	}
	for _, plan := range keylessPlans[1:] {
		all = append(all, &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: &tollgatev1.Plan{Id: k.prefix + plan}}})
	}
	for n := range tokenTenants {
		id := k.tenant(n)
		all = append(all, k.join(n, n%len(keylessPlans)),
			putRule(id, "writes", `forbid (principal, action == Action::"POST", resource) unless { principal.scopes.contains("write") };`),
			putRule(id, "one-user", fmt.Sprintf(`forbid (principal == Key::"%s/user-%d", action, resource);`, k.issuerID(), tokenTenants+n)),
			putRule(id, "accounts", fmt.Sprintf(`forbid %s when { resource.path like "/v1/accounts/*" && principal.plan != "%sfull" };`, anyone, k.prefix)),
			putRule(id, "no-plan", `forbid (principal, action == Action::"PUT", resource) when { principal.plan == "" };`))
	}
	return append(all, PutLimit(&tollgatev1.Limit{Tenant: k.tenant(0), Name: "api", Limit: 200, WindowSeconds: 10}))
}

// putIssuer puts the issuer without one of its keys, if that is not negative, and with the first so many tenants.
func (k *Keyless) putIssuer(without, tenants int) *tollgatev1.Change {
	var keys []jwttest.Key
	for n, key := range k.signers {
		if n != without {
			keys = append(keys, key)
		}
	}
	issuer := &tollgatev1.Issuer{Id: k.issuerID(), Issuer: k.issuerID(), Audience: "api", TenantClaim: "org", Jwks: jwttest.Set(keys...)}
	for n := range tenants {
		issuer.Tenants = append(issuer.Tenants, k.tenant(n))
	}
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}}
}

func (k *Keyless) setAnonymous(on bool) *tollgatev1.Change {
	return putTenant(&tollgatev1.Tenant{Id: k.public(), Anonymous: &on})
}

func (k *Keyless) join(tenant, plan int) *tollgatev1.Change {
	id := keylessPlans[plan]
	if id != "" {
		id = k.prefix + id
	}
	return putTenant(&tollgatev1.Tenant{Id: k.tenant(tenant), AllowByDefault: true, Plan: &id})
}

// DrawChanges draws a change, and then its undoing if it is too drastic to leave. It also returns a caller that they may bear on.
func (k *Keyless) DrawChanges(r *rand.Rand) (series record.Edits, caller uint32) {
	caller = k.drawToken(r)
	c := &k.Callers[caller-record.FirstCaller]
	revoke := func(what *tollgatev1.JwtRevocation) record.Edits {
		what.Issuer = k.issuerID()
		return record.Edits{{Kind: &tollgatev1.Change_RevokeJwt{RevokeJwt: what}}}
	}
	whole := k.putIssuer(-1, tokenTenants)
	switch kind := r.IntN(100); {
	case kind < 30:
		return revoke(&tollgatev1.JwtRevocation{Jti: c.ID}), caller
	case kind < 45:
		return revoke(&tollgatev1.JwtRevocation{Subject: c.Subject}), caller
	case kind < 60: // which spares the subject's later token
		return revoke(&tollgatev1.JwtRevocation{Subject: c.Subject, IssuedThrough: &timestamppb.Timestamp{Seconds: longAgo}}), caller
	case kind < 70:
		return record.Edits{k.putIssuer(r.IntN(len(k.signers)), tokenTenants), whole}, caller
	case kind < 74:
		return record.Edits{k.putIssuer(-1, tokenTenants/2), whole}, caller
	case kind < 77:
		return record.Edits{{Kind: &tollgatev1.Change_DeleteIssuer{DeleteIssuer: &tollgatev1.IssuerRef{Id: k.issuerID()}}}, whole}, caller
	case kind < 85:
		return record.Edits{k.setAnonymous(false), k.setAnonymous(true)}, record.FirstCaller
	}
	return record.Edits{k.join(r.IntN(tokenTenants), r.IntN(len(keylessPlans)))}, caller
}
