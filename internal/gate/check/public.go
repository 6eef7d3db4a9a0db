package check

import (
	"encoding/hex"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/refusal"
)

// publicReasons pairs the two spellings of each reason by name.
var publicReasons = func() (public [policy.Reasons]batch.Reason) {
	for r := range public {
		public[r] = batch.ParseReason(policy.Reason(r).String())
	}
	return public
}()

// Public writes to p what the caller may know of the answer, reusing p's room.
// It leaves p.ID alone, and p.Windows is good until the answer is reused.
func (a *Answer) Public(p *batch.Answer) {
	p.Reason = publicReasons[a.Reason]
	p.Version = a.Version
	p.RetryAfter = a.RetryAfter
	p.RetryAfterMs = 0
	p.Windows = a.Windows
	p.Ticket = p.Ticket[:0]
	p.Tenant = p.Tenant[:0]
	p.SessionID = p.SessionID[:0]
	p.KeyID = p.KeyID[:0]
	p.Scopes = p.Scopes[:0]
	p.DecisionID = p.DecisionID[:0]
	if p.Detail = p.Detail[:0]; a.Fault == policy.ErrUnbelieved { // its reason alone would not say what to set
		p.Detail = append(p.Detail, a.Detail()...)
	}
	switch a.Reason.Status() {
	case 400, 503: // no version decided these
		p.Version = 0
	case 200:
		p.Tenant = append(p.Tenant, a.Tenant...)
		p.Ticket = append(p.Ticket, a.Ticket...)
		if a.HasSession {
			p.SessionID = hex.AppendEncode(p.SessionID, a.SessionID[:])
		}
		if a.tellsKey {
			p.KeyID, p.Scopes = a.AppendPrincipal(p.KeyID), reply.AppendScopes(p.Scopes, a.Scopes())
		}
	default:
		p.DecisionID = append(p.DecisionID, a.decisionID()...)
		if a.Reason == policy.ShareEmpty {
			p.RetryAfterMs = uint32(min(a.charge.RetryIn, time.Second).Milliseconds())
		}
	}
}

// decisionID returns the id of an answer that is a 401, a 403 or a 429. Only a gate with a lease gives those.
func (a *Answer) decisionID() []byte {
	if len(a.id) > 0 {
		return a.id
	}
	names := make([]refusal.Name, 0, refusal.MaxNames)
	switch {
	case a.Reason == policy.Rule && a.RuleForAll:
		names = append(names, refusal.NameOf(a.Rule).ForAll())
	case a.Reason == policy.Rule:
		names = append(names, refusal.NameOf(a.Rule))
	}
	for _, w := range a.Windows[:min(len(a.Windows), refusal.MaxNames)] {
		names = append(names, refusal.NameOf(w.Name))
	}
	r := &refusal.Refusal{
		Time: a.At.Wall / 1e9, Version: a.Version, Reason: publicReasons[a.Reason],
		Key: a.KeyID, Profile: a.Profile(), Gate: a.checker.shortName, Names: names,
	}
	if b, isJWT := a.Bearer(); isJWT {
		r.Keyless = refusal.Keyless{Tenant: b.Tenant, Principal: b.Principal, Flaw: uint8(b.Flaw)}
		if a.Reason == policy.KeyRevoked {
			r.Key = b.RevokedBy
		}
	} else if a.IsAnonymous() {
		r.Keyless.Tenant = a.Tenant
	}
	a.id = a.idKey.Seal(a.id, r)
	return a.id
}

// Detail returns a sentence about the answer, for a person. It never quotes the call.
func (a *Answer) Detail() string {
	if a.Fault != nil {
		return a.Fault.Error()
	}
	return a.Reason.Title()
}
