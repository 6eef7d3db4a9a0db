package admin

import (
	"context"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	"github.com/tollgate/tollgate/api/cost"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Explain decides a call with a gate's own code, on the part of the policy that bears on it.
func (s *Service) Explain(ctx context.Context, req *connect.Request[v1.ExplainRequest]) (*connect.Response[v1.ExplainResponse], error) {
	key, err := policy.ParseKeyID(req.Msg.KeyId)
	switch {
	case req.Msg.Anonymous && req.Msg.KeyId != "":
		return nil, invalid("keyId: leave it out, for an anonymous call")
	case req.Msg.Anonymous:
		key = policy.HashKey(nil)
	case err != nil:
		return nil, invalid("keyId: %w", err)
	}
	half, err := secondHalfOf(key, req.Msg.Sha256)
	if err != nil {
		return nil, err
	}
	session, ok := store.ParseID(req.Msg.SessionId)
	if !ok && req.Msg.SessionId != "" {
		return nil, invalid("sessionId: a session's id is 32 hex digits; it is not the token")
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ExplainResponse)
	err = s.scan(ctx, func(v *store.View) error {
		if who := callerOf(ctx); key == policy.HashKey(nil) {
			if who.role == roleTenant && who.tenant != v.AnonymousTenant() {
				return forbidden("tenant %q is not the anonymous one", who.tenant)
			}
		} else if r.Key = v.KeyWithHalf(key[:], half); !who.maySee(r.Key) {
			return forbidden("key %s is not one of tenant %q", key, who.tenant)
		}
		excerpt := v.Excerpt(key[:], session)
		if r.Key.GetRevoked() { // which may have taken its SHA-256 to tell
			excerpt.Revoked = key[:]
		}
		verdict, err := decideOnExcerpt(ctx, excerpt, key, session, callOf(req.Msg), s.Clock.Now().Wall)
		if err != nil {
			return err
		}
		describeVerdict(r, v, verdict)
		callerOf(ctx).redact(r.Rule)
		for _, ref := range verdict.MatchingShadows() {
			rule := v.Rule(ref.Tenant, ref.Id)
			callerOf(ctx).redact(rule)
			r.ShadowRules = append(r.ShadowRules, rule)
		}
		return nil
	})
	if err == nil {
		s.explainQuota(ctx, req.Msg, r)
	}
	return respond(r, err)
}

func callOf(req *v1.ExplainRequest) *policy.Call {
	call := &policy.Call{Method: []byte(req.Method), Host: []byte(req.Host), URI: []byte(req.Uri), IP: []byte(req.Ip)}
	if req.Amount != nil {
		call.Amount = strconv.AppendInt(nil, *req.Amount, 10)
	}
	given := cost.Cost{Units: req.GetCost(), HasUnits: req.Cost != nil}
	for name, units := range req.Meters {
		given.Meters = append(given.Meters, cost.Meter{Name: []byte(name), Units: units})
	}
	if !given.IsEmpty() {
		call.SetCost(&given)
	}
	for name, value := range req.Attrs {
		call.Attrs = append(call.Attrs, policy.Attr{Name: []byte(name), Value: []byte(value)})
	}
	return call
}

// decideOnExcerpt loads the part of the policy that bears on a key, as a gate would load the whole, and decides a call by it.
func decideOnExcerpt(ctx context.Context, excerpt *nodev1.Update, key policy.KeyID, session []byte, call *policy.Call, wall clock.UnixNanos) (*policy.Verdict, error) {
	p := policy.New(policy.Sizes{})
	defer p.Close()
	if err := loadExcerpt(ctx, p, excerpt); err != nil {
		return nil, err
	}
	var sessionID *policy.SessionID
	if len(session) > 0 {
		sessionID = (*policy.SessionID)(session)
	}
	verdict := new(policy.Verdict)
	p.DecideAs(key, sessionID, call, wall, verdict)
	return verdict, nil
}

// loadExcerpt compiles an excerpt in steps, so that it can stop when the client hangs up. A tenant's rules can take seconds.
func loadExcerpt(ctx context.Context, p *policy.Policy, excerpt *nodev1.Update) error {
	const step = 256
	for changes := excerpt.Changes; ctx.Err() == nil; changes = changes[step:] {
		part := &nodev1.Update{Version: excerpt.Version, LogTime: excerpt.LogTime}
		last := len(changes) <= step
		if last { // it also brings all that is not a change
			part = excerpt
		}
		part.Changes = changes[:min(step, len(changes))]
		if err := p.Load(part); err != nil {
			return failure(connect.CodeInternal, "load the tenant's policy: %w", err)
		}
		if last {
			break
		}
	}
	return ctx.Err()
}

func describeVerdict(r *v1.ExplainResponse, v *store.View, verdict *policy.Verdict) {
	reason := verdict.Reason
	r.Version = v.Head.Version
	r.Decision = reason.Decision()
	r.Reason = reason.String()
	r.Status = uint32(reason.Status())
	r.Tenant = v.Tenant(verdict.Tenant)
	r.Summary = reason.Title()
	for _, l := range verdict.Limits {
		r.Limits = append(r.Limits, limitCharged(v, verdict.Tenant, string(l.Name)))
	}
	owner := verdict.Tenant
	whose := fmt.Sprintf("of tenant %q", verdict.Tenant)
	if verdict.RuleForAll {
		owner, whose = "", "for all tenants"
	}
	switch {
	case verdict.Fault != nil:
		r.Summary = fmt.Sprintf("The call is not well formed: %v.", verdict.Fault)
	case len(verdict.Rule) > 0:
		verb := "forbids"
		if reason == policy.Allowed {
			verb = "permits"
		}
		r.Rule = v.Rule(owner, string(verdict.Rule))
		r.Summary = fmt.Sprintf("The rule %q %s %s the call.", verdict.Rule, whose, verb)
	case reason == policy.Allowed:
		r.Summary = fmt.Sprintf("No rule forbids the call, and tenant %q allows by default.", verdict.Tenant)
	}
	if r.Key.GetMaybeRevoked() {
		r.Summary += " But gates may refuse the key as revoked: its revocation was voided, and only the key itself shows whether rightly."
	}
}
