package policy

import (
	"errors"
	"io"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/table"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file has the callers that present no key: those with a JWT, and those with no credential at all.
// A policy with no issuer and no anonymous tenant runs none of it.

// A callerKind is what one version takes a call's credential for.
type callerKind uint8

const (
	byKey callerKind = iota // which may be unknown
	byToken
	byNobody // it is the anonymous tenant's
)

// ErrUnverified is the fault of a call whose JWT must go through Verify first. Its reason is Overloaded.
var ErrUnverified = errors.New("this gate has more new tokens to verify than it has time for")

// ErrAnonymousSession is why Identify refuses a good key.
var ErrAnonymousSession = errors.New("the tenant for calls with no key cannot have sessions")

// A bearer is what one version knows of a JWT. With neither a token nor a flaw, it is unverified.
type bearer struct {
	fingerprint jwt.Fingerprint
	token       *jwt.Token // nil unless its signature is right
	flaw        jwt.Flaw
	revoked     bool
	revokedBy   table.ID
}

// verified is the last result of Verify. It outlasts the verdict's reset, so that the call can then
// be decided even if its token is forged, or has already been pushed out of the cache.
type verified struct {
	bearer
	issuers *jwt.Issuers // that gave it
	tenants int          // how many there were
}

// Verify does the slow part for a call that was refused with ErrUnverified. Decide the call again, with the same verdict.
// That can be refused likewise only if issuers or tenants have changed in between. The first call sizes the cache of tokens.
func (p *Policy) Verify(call *Call, wall clock.UnixNanos, cacheTokens int, v *Verdict) {
	p.verifyBy((*jwt.Issuers).Verify, call, wall, cacheTokens, v)
}

// VerifyBriefly is Verify, unless that would have to try many keys. It then leaves the call unverified, and reports false.
func (p *Policy) VerifyBriefly(call *Call, wall clock.UnixNanos, cacheTokens int, v *Verdict) bool {
	if p.verifyBy((*jwt.Issuers).VerifyBriefly, call, wall, cacheTokens, v); v.verified.flaw == jwt.NoKeyID {
		v.verified = verified{}
		return false
	}
	return true
}

// Revive is Verify for a token that an earlier process has verified, and takes a few microseconds. It reports false for any other.
func (p *Policy) Revive(saved *jwt.Saved, call *Call, wall clock.UnixNanos, cacheTokens int, v *Verdict) bool {
	p.verifyBy(func(s *jwt.Issuers, token []byte) (*jwt.Token, jwt.Flaw) { return saved.Revive(s, token), jwt.Sound }, call, wall, cacheTokens, v)
	if v.verified.token == nil && v.verified.flaw == jwt.Sound {
		v.verified = verified{}
		return false
	}
	return true
}

// HasTokens reports whether any JWT has been presented.
func (p *Policy) HasTokens() bool { return p.tokens.Load() != nil }

// SaveTokens writes the JWTs that have been verified, and those that earlier still has, for jwt.Load.
func (p *Policy) SaveTokens(w io.Writer, earlier *jwt.Saved, most int, wall clock.UnixNanos) error {
	var issuers *jwt.Issuers
	if view := p.view.Load(); view != nil {
		issuers = view.issuers
	}
	return issuers.Save(w, p.tokens.Load(), earlier, most, wall/1e6)
}

func (p *Policy) verifyBy(verify func(*jwt.Issuers, []byte) (*jwt.Token, jwt.Flaw), call *Call, wall clock.UnixNanos, cacheTokens int, v *Verdict) {
	view, found := p.view.Load(), &v.verified
	if view == nil {
		return
	}
	p.makeTokens.Do(func() { p.tokens.Store(jwt.NewCache(cacheTokens)) })
	tokens := p.tokens.Load()
	if tokens == nil { // the policy has just been closed
		return
	}
	*found = verified{issuers: view.issuers, tenants: len(view.tenants)}
	found.fingerprint.Take(call.Key)
	if t := tokens.Get(&found.fingerprint); t != nil && view.issuers.Backing(t) != nil { // another call brought it first
		found.token = t
		return
	}
	if found.token, found.flaw = verify(view.issuers, call.Key); found.token == nil {
		return
	}
	if found.token.NeedsCertificate && !call.BindingIsChecked {
		found.token, found.flaw = nil, jwt.UncheckedBinding
		return
	}
	if found.token.TenantNumber = p.names.lookUp(found.token.Tenant); found.token.TenantNumber != 0 {
		tokens.Add(&found.fingerprint, found.token, wall/1e6)
	}
}

// TakeIssuersLackingKeys returns a few issuers that have lacked the signing key of a JWT since it was last called.
func (p *Policy) TakeIssuersLackingKeys() []string {
	if view := p.view.Load(); view != nil {
		return view.issuers.TakeLacking()
	}
	return nil
}

// readKeyless finds the tenants of the callers that have no key. Their keys have been looked up already.
func (p *Policy) readKeyless(view *view, calls []*Call, verdicts []*Verdict, w *Workspace) {
	var room [MaxBatch]*Verdict
	bearers := room[:0]
	for i, v := range verdicts {
		switch c := &v.caller; {
		case v.Fault != nil:
		case c.keyless && view.anonymous != 0:
			c.kind, c.key, c.profile = byNobody, keyRow{}, profile{tenant: view.anonymous}
		case view.issuers != nil && (c.tooLong || c.key == keyRow{} && jwt.HasShape(calls[i].Key)):
			c.kind, c.key, c.profile = byToken, keyRow{}, profile{}
			c.token, c.flaw, c.revoked = nil, jwt.Sound, false
			c.fingerprint.Take(calls[i].Key)
			bearers = append(bearers, v)
		}
	}
	if tokens := p.tokens.Load(); tokens != nil && len(bearers) > 0 {
		view.findTokens(tokens, bearers, w)
	}
	for _, v := range bearers {
		p.readToken(view, v)
	}
}

// findTokens looks some callers' fingerprints up in the cache. It goes in stages, as DecideAll does.
func (view *view) findTokens(tokens *jwt.Cache, bearers []*Verdict, w *Workspace) {
	for _, v := range bearers {
		w.want(tokens.SlotAddress(&v.caller.fingerprint))
	}
	w.fetch(2)
	for _, v := range bearers {
		w.want(tokens.TokenAddress(&v.caller.fingerprint))
	}
	w.fetch(jwt.TokenLines)
	for _, v := range bearers {
		if v.caller.token = tokens.Get(&v.caller.fingerprint); v.caller.token != nil && view.revokedFilter != nil {
			view.revokedFilter.prefetch(v.caller.token.RevocationIDs())
		}
	}
}

// readToken fills in what a version knows of a caller's JWT, given what the cache had.
func (p *Policy) readToken(view *view, v *Verdict) {
	c := &v.caller
	var issuer *jwt.Issuer
	if c.token != nil {
		if issuer = view.issuers.Backing(c.token); issuer == nil {
			c.token = nil
		}
	}
	if last := &v.verified; issuer == nil && last.standsFor(&c.fingerprint, view) {
		if c.token, c.flaw = last.token, last.flaw; c.token != nil {
			issuer = view.issuers.Backing(c.token)
		}
	}
	if issuer == nil {
		return
	}
	number := c.token.TenantNumber
	if number == 0 || int(number) >= len(view.tenants) || !issuer.MayName(c.token.Tenant) {
		c.flaw = jwt.BadTenant
		return
	}
	c.profile.tenant = number
	if view.revokedFilter != nil {
		c.revokedBy, c.revoked = p.revocationOf(view, c.token)
	}
}

// standsFor reports whether Verify would give the same result for a token at some version.
func (last *verified) standsFor(f *jwt.Fingerprint, view *view) bool {
	lackedTenant := last.token != nil && last.token.TenantNumber == 0
	return last.fingerprint == *f && last.issuers == view.issuers && (!lackedTenant || last.tenants == len(view.tenants))
}

// identifyBearer is the test of a key, for a JWT. now is in Unix milliseconds.
func (v *Verdict) identifyBearer(now int64) Reason {
	c := &v.caller
	if c.token != nil {
		v.KeyID = c.token.PrincipalID
	}
	switch {
	case c.flaw != jwt.Sound:
		return KeyUnknown
	case c.token == nil:
		v.Fault = ErrUnverified
		return Overloaded
	case !c.revoked && c.token.IsEarly(now):
		c.flaw = jwt.Early
		return KeyUnknown
	}
	v.Tenant, v.TenantNumber = c.tenant.id, c.profile.tenant
	switch {
	case c.revoked:
		return KeyRevoked
	case c.token.IsExpired(now):
		return KeyExpired
	}
	return Allowed
}

// IsAnonymous reports whether the call had no credential, and was decided as the tenant for such calls.
func (v *Verdict) IsAnonymous() bool { return v.caller.kind == byNobody }

// A Bearer is what a verdict says of the call's JWT.
type Bearer struct {
	Principal, Tenant string // as the token names them; empty unless its signature is right
	Flaw              jwt.Flaw
	RevokedBy         [IDSize]byte // with KeyRevoked: the id of the revocation
}

// Bearer reports whether the call's credential was taken for a JWT, and what was found.
func (v *Verdict) Bearer() (b Bearer, ok bool) {
	c := &v.caller
	if c.kind != byToken {
		return b, false
	}
	b.Flaw, b.RevokedBy = c.flaw, c.revokedBy
	if c.token != nil {
		b.Principal, b.Tenant = c.token.Principal, c.token.Tenant
	}
	return b, true
}

// AppendPrincipal appends the caller's name as a rule would write it: a key's id, or ISSUER-ID/SUB. An anonymous caller has none.
func (v *Verdict) AppendPrincipal(b []byte) []byte {
	switch c := &v.caller; {
	case c.kind == byKey:
		return v.KeyID.Append(b)
	case c.kind == byToken && c.token != nil:
		return append(b, c.token.Principal...)
	}
	return b
}

// ParsePrincipal returns the id of a key, from its 32 hex digits, or of a JWT's subject, from ISSUER-ID/SUB.
func ParsePrincipal(name string) (KeyID, error) {
	if jwt.IsPrincipal(name) {
		return jwt.PrincipalID(name), nil
	}
	return ParseKeyID(name)
}
