package jwt

import (
	"bytes"
	"encoding/base64"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json" // which heeds the case of names, and refuses a claim that is given twice
	josejwt "github.com/go-jose/go-jose/v4/jwt"

	"github.com/tollgate/tollgate/internal/policy/digest"
)

// Bounds on a token, in bytes.
const (
	MaxToken   = 8 << 10
	MaxSubject = 255 // as in OpenID Connect
)

// Skew is how far an issuer's clock may be ahead of a gate's. There is no such allowance for exp.
const Skew = 2 * time.Second

// A Flaw is why a token is not accepted. Decision ids hold these numbers, so add new ones at the end.
type Flaw uint8

// The flaws. Sound is none.
const (
	Sound Flaw = iota
	Malformed
	UnknownIssuer
	WrongAudience
	UnknownKey
	BadSignature
	BadClaims
	BadTenant
	Early
	OtherKind
	NoKeyID
	UncheckedBinding
)

var flaws = [...]string{
	Sound:            "it is sound",
	Malformed:        "it is malformed, or is not signed with RS256, ES256 or EdDSA",
	UnknownIssuer:    "no issuer has its iss",
	WrongAudience:    "its aud is not its issuer's audience",
	UnknownKey:       "its issuer has no key with its kid and its algorithm",
	BadSignature:     "its signature is wrong",
	BadClaims:        "it lacks exp, iat, sub or its issuer's tenant claim, or one of its claims has the wrong form",
	BadTenant:        "it names a tenant that does not exist, or that its issuer may not name",
	Early:            "its iat or its nbf is in the future",
	OtherKind:        "it is not a bearer's access token: a claim such as typ, type, events or cnf says that it is of another kind, or needs a proof",
	NoKeyID:          "no kid names its key, and there are too many keys to try",
	UncheckedBinding: "it is bound to a certificate, and the gate's config does not say with allow_bound_jwts that something checks that",
}

func (f Flaw) String() string {
	if int(f) >= len(flaws) {
		return "it has a flaw that only a newer release can name"
	}
	return flaws[f]
}

// A Token is what a JWT with a right signature says. Every call reads all of it.
type Token struct {
	fingerprint Fingerprint
	basis       basis

	PrincipalID [digest.Size]byte
	expires     int64  // Unix milliseconds
	begins      uint32 // Unix seconds: the later of its iat and its nbf
	issued      uint32 // likewise
	// TenantNumber is for the caller of Verify to set, before it shares the token.
	TenantNumber uint32
	bytes        uint16 // that it counts for in a cache
	hasJTI       bool

	Scopes    []string    // sorted
	revokedBy [2]ClaimIDs // the ids of the revocations that can refuse it; its subject's come first
	Principal string      // ISSUER-ID/SUB
	Tenant    string
	Aliases   string // the subject's PrincipalID at each later issuer that accepts the token too, one after another

	NeedsCertificate bool // it is good only from the holder of one

	digest [digest.Size]byte // of its text, by which it is saved
}

// IsExpired takes Unix milliseconds.
func (t *Token) IsExpired(now int64) bool { return now >= t.expires }

// IsEarly does too.
func (t *Token) IsEarly(now int64) bool { return now+Skew.Milliseconds() < int64(t.begins)*1000 }

// HasShape reports at a glance whether a credential could be a JWT. One has three parts, and begins with { in Base64.
func HasShape(credential []byte) bool {
	return 0 < len(credential) && len(credential) <= MaxToken && credential[0] == 'e' && bytes.Count(credential, []byte(".")) == 2
}

// Resembles is HasShape, and is also true of a JWT that has been cut short or added to.
func Resembles(credential []byte) bool {
	return HasShape(credential) || len(credential) <= MaxToken && bytes.HasPrefix(credential, []byte("eyJ"))
}

// maxHeaderValues is several times what a real header has. The library reads each value many times over,
// so a forged header with thousands would cost twenty signatures' time.
const maxHeaderValues = 64

func hasCrowdedHeader(token []byte) bool {
	encoded, _, _ := bytes.Cut(token, []byte("."))
	header, _ := base64.RawURLEncoding.AppendDecode(nil, encoded) // the library refuses one that this cannot decode
	return bytes.Count(header, []byte(","))+bytes.Count(header, []byte("["))+bytes.Count(header, []byte("{")) > maxHeaderValues
}

// claims are those that Tollgate reads, but for the tenant's. Times may have fractions.
type claims struct {
	Issuer    string           `json:"iss"`
	Audience  josejwt.Audience `json:"aud"`
	Client    any              `json:"client_id"`
	Subject   string           `json:"sub"`
	ID        string           `json:"jti"`
	Expires   *float64         `json:"exp"`
	Issued    *float64         `json:"iat"`
	NotBefore float64          `json:"nbf"`
	Scope     scopes           `json:"scope"`
	purpose
}

// scopes are a list, or one string in which spaces part them. No other character does, and nothing parts an item of a list,
// or the holder of "not admin" would have "admin".
type scopes []string

func (s *scopes) UnmarshalJSON(claim []byte) error {
	if !bytes.HasPrefix(claim, []byte(`"`)) {
		return json.Unmarshal(claim, (*[]string)(s))
	}
	var joined string
	err := json.Unmarshal(claim, &joined)
	*s = strings.Split(joined, " ")
	return err
}

// sorted returns each scope once, in no more memory than they need.
func (s scopes) sorted() []string {
	each := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s))), func(scope string) bool { return scope == "" })
	kept := make([]string, len(each))
	for i, scope := range each {
		kept[i] = strings.Clone(scope)
	}
	return kept
}

// Verify checks all of a token that depends on neither the time, nor revocations, nor which tenants there are.
func (s *Issuers) Verify(token []byte) (*Token, Flaw) { return s.verify(token, math.MaxInt) }

// VerifyBriefly is Verify, but gives up with NoKeyID once it has tried a few keys that no kid names. Anybody can send such a token.
func (s *Issuers) VerifyBriefly(token []byte) (*Token, Flaw) {
	const fewGuesses = 4
	return s.verify(token, fewGuesses)
}

func (s *Issuers) verify(token []byte, guesses int) (*Token, Flaw) {
	if hasCrowdedHeader(token) || bytes.ContainsAny(token, "\r\n") { // Base64 decoders pass over those
		return nil, Malformed
	}
	signed, err := jose.ParseSignedCompact(string(token), algorithms)
	if err != nil {
		return nil, Malformed
	}
	payload := signed.UnsafePayloadWithoutVerification() // until it is verified, it only picks the keys to try
	var c claims
	if json.Unmarshal(payload, &c) != nil {
		return nil, BadClaims
	}
	if client, isText := c.Client.(string); isText && len(c.Audience) == 0 && c.Use == "access" { // as Cognito writes its access tokens
		c.Audience = josejwt.Audience{client}
	}
	if s == nil || s.byIss[c.Issuer] == nil {
		return nil, UnknownIssuer
	}
	namesakes, header := s.byIss[c.Issuer], signed.Signatures[0].Protected
	search := keySearch{signed: signed, tried: map[string]bool{}, guessesLeft: guesses, flaw: WrongAudience}
	for at, issuer := range namesakes {
		if !c.Audience.Contains(issuer.spec.Audience) {
			continue
		}
		n := search.among(issuer.keys)
		if search.flaw == NoKeyID { // a later issuer must not take what may be this one's
			break
		} else if n < 0 {
			search.lacking = append(search.lacking, issuer.spec.Id)
			continue
		}
		if flaw := c.heedPurpose(header); flaw != Sound {
			return nil, flaw
		}
		t, flaw := issuer.read(&c, payload, issuer.keys[n], s.basisOf(&c, header, issuer, n))
		if t != nil {
			t.Aliases = c.aliasesAt(namesakes[at+1:], issuer.keys[n])
			t.NeedsCertificate, t.digest = c.needsCertificate(), digest.Of(token)
		}
		return t, flaw
	}
	s.lacking.note(search.lacking)
	return nil, search.flaw
}

// A keySearch looks for the key that signed a token.
type keySearch struct {
	signed      *jose.JSONWebSignature
	tried       map[string]bool // namesakes mostly have the same keys, and a forger can list every audience
	lacking     []string        // the issuers that have its audience and not its key
	guessesLeft int
	flaw        Flaw // the furthest that the token has come
}

// among returns the position of the key in a set, or -1.
func (s *keySearch) among(keys KeySet) int {
	header := s.signed.Signatures[0].Protected
	s.flaw = max(s.flaw, UnknownKey)
	for n, k := range keys {
		if !k.suits(header) || s.tried[k.material] {
			continue
		}
		if !k.isNamedBy(header) {
			if s.guessesLeft--; s.guessesLeft < 0 {
				s.flaw = NoKeyID
				return -1
			}
		}
		if _, err := s.signed.Verify(k.Key); err == nil {
			return n
		}
		s.flaw, s.tried[k.material] = max(s.flaw, BadSignature), true
	}
	return -1
}

// basisOf is for a token that an issuer's nth key has verified.
func (s *Issuers) basisOf(c *claims, h jose.Header, issuer *Issuer, n int) basis {
	b := basis{holding: issuer.digests[n].holding}
	for _, audience := range slices.Compact(slices.Sorted(slices.Values(c.Audience))) {
		b.contests = append(b.contests, contestOf(c.Issuer, audience, h.Algorithm))
	}
	b.rivals = s.rivalsOf(&b, s.byHolding[b.holding])
	return b
}

// heedPurpose refuses a token that is not for bearers, and adds the scopes in scp.
func (c *claims) heedPurpose(h jose.Header) Flaw {
	if !c.isForBearers(h) {
		return OtherKind
	}
	c.Scope = append(c.Scope, c.purpose.scopes()...)
	return Sound
}

// aliasesAt returns Token.Aliases, given the later issuers with its iss.
func (c *claims) aliasesAt(issuers []*Issuer, signer key) string {
	var ids []byte
	for _, i := range issuers {
		if c.Audience.Contains(i.spec.Audience) && slices.ContainsFunc(i.keys, func(k key) bool { return k.material == signer.material }) {
			id := PrincipalID(i.spec.Id + "/" + c.Subject)
			ids = append(ids, id[:]...)
		}
	}
	return string(ids)
}

// read makes a Token of claims that the issuer has signed.
func (i *Issuer) read(c *claims, payload []byte, signer key, b basis) (*Token, Flaw) {
	tenant := i.tenantIn(payload)
	if c.Expires == nil || c.Issued == nil || !IsSubject(c.Subject) || tenant == "" {
		return nil, BadClaims
	}
	t := &Token{
		basis: b, Principal: i.spec.Id + "/" + c.Subject, Tenant: tenant, hasJTI: c.ID != "",
		expires: millis(*c.Expires), begins: uint32(millis(max(*c.Issued, c.NotBefore)) / 1000), issued: uint32(millis(*c.Issued) / 1000),
		Scopes: c.Scope.sorted(),
	}
	t.PrincipalID = PrincipalID(t.Principal)
	t.revokedBy = [...]ClaimIDs{revoked{"sub", c.Subject}.idsFor(i.spec, signer), revoked{"jti", c.ID}.idsFor(i.spec, signer)}
	return t, Sound
}

// tenantIn returns the tenant that a token names, or "".
func (i *Issuer) tenantIn(payload []byte) string {
	if i.spec.TenantClaim == "" {
		return i.soleTenant()
	}
	var all map[string]any
	if json.Unmarshal(payload, &all) != nil {
		return ""
	}
	tenant, _ := all[i.spec.TenantClaim].(string)
	return tenant
}

// millis converts a claim's time, and holds it to the years from 1970 to 2106.
func millis(seconds float64) int64 { return int64(min(max(seconds, 0), math.MaxUint32) * 1000) }

// IsSubject reports whether a sub can stand in a principal. That travels in a header, which drops the spaces around it. The mark
// for a broken character is refused because JSON's decoder writes it for any of them, so two subjects could pass for one.
func IsSubject(s string) bool {
	isHidden := func(r rune) bool { return !unicode.IsGraphic(r) || r == utf8.RuneError }
	return s != "" && len(s) <= MaxSubject && strings.TrimSpace(s) == s && !strings.ContainsFunc(s, isHidden)
}

// MaxIssuerID is the length of an issuer's id at most.
const MaxIssuerID = 64

// IsIssuerID reports whether a name can be an issuer's id. That has no slash, so a principal can be read in only one way.
func IsIssuerID(id string) bool {
	const allowed = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789.-_"
	return id != "" && len(id) <= MaxIssuerID && strings.Trim(id, allowed) == ""
}

// IsPrincipal reports whether a name has the form ISSUER-ID/SUB.
func IsPrincipal(name string) bool {
	issuer, subject, _ := strings.Cut(name, "/")
	return IsSubject(subject) && IsIssuerID(issuer)
}

// PrincipalID returns what stands for ISSUER-ID/SUB where a key has its id. No key has it, since none holds a zero byte.
func PrincipalID(principal string) [digest.Size]byte { return digest.Of([]byte("\x00" + principal)) }
