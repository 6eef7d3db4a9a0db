package policy

import (
	"time"

	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/policy/table"
)

// How many steps a tenant's rules may take for one call, and those for all tenants likewise.
const (
	quickBudget = 1 << 12 // 40 µs at most
	slowBudget  = 1 << 21 // 20 ms at most
)

// Decide gives the policy's answer to a call, at a wall time in Unix nanoseconds.
// The lease and quota are left to the caller: unless the reason is BadRequest,
// having no lease comes before it, and Allowed still has v.Limits to charge.
// If the call's rules would keep other calls waiting it says Overloaded: try DecideSlowly.
func (p *Policy) Decide(call *Call, wall int64, v *Verdict) {
	var c caller
	p.begin(&c, call, v)
	p.conclude(&c, call, wall, v)
}

// DecideSlowly is Decide with far more time for rules.
func (p *Policy) DecideSlowly(call *Call, wall int64, v *Verdict) {
	c := caller{slowly: true}
	p.begin(&c, call, v)
	p.conclude(&c, call, wall, v)
}

// DecideAs is DecideSlowly for an operator, who knows ids and not secrets. The session may be nil.
func (p *Policy) DecideAs(key KeyID, session *SessionID, call *Call, wall int64, v *Verdict) {
	c := caller{keyID: key, slowly: true}
	if session != nil {
		c.hasSession, c.sessionID = true, *session
	}
	v.reset()
	v.Fault = v.readFacts(call)
	p.conclude(&c, call, wall, v)
}

// Identify is Decide without rules and limits, for starting and ending sessions.
// It reads only the call's key, session and version token.
func (p *Policy) Identify(call *Call, wall int64, v *Verdict) {
	var c caller
	if v.reset(); c.present(call, v) {
		v.Reason = p.identify(&c, call.MinVersion, wall, v)
	}
}

// A caller is what a call presents, and all that one version knows of that.
type caller struct {
	keyID      KeyID
	hasSession bool
	mangled    bool // what it presents as a session's token is none
	sessionID  SessionID
	savedAt    uint64 // the version in the session's token
	slowly     bool

	view    *view
	key     keyRow
	session sessionRow
	tenant  *tenant // nil if the key is unknown
	traits  traits
}

// present turns the call's secrets into ids, and reports whether the key is well formed.
func (c *caller) present(call *Call, v *Verdict) bool {
	if v.Fault = CheckKey(call.Key); v.Fault != nil {
		return false
	}
	c.keyID = HashKey(call.Key)
	if len(call.Session) > 0 {
		c.sessionID, c.savedAt, c.hasSession = ParseSessionToken(call.Session)
		c.mangled = !c.hasSession
	}
	return true
}

// begin does the part of a decision that needs nothing of the policy, and leaves v.Fault set if the call is malformed.
func (p *Policy) begin(c *caller, call *Call, v *Verdict) {
	if v.reset(); !c.present(call, v) {
		return
	}
	p.keys.Prefetch(table.ID(c.keyID)) // it arrives while the call is read
	if c.hasSession {
		p.sessions.Prefetch(table.ID(c.sessionID))
	}
	v.Fault = v.readFacts(call)
}

func (p *Policy) conclude(c *caller, call *Call, wall int64, v *Verdict) {
	if v.Fault != nil {
		return
	}
	if v.Reason = p.identify(c, call.MinVersion, wall, v); v.Reason != Allowed {
		return
	}
	f := &v.facts
	f.Key, f.Tenant, f.Session = c.keyID, v.Tenant, v.HasSession
	f.Scopes, f.FormerKeys = c.traits.scopes, c.traits.former
	for _, l := range c.tenant.limits { // before the rules, so that the cache misses of both overlap
		if l.charges(f) {
			v.Limits = append(v.Limits, l)
		}
	}
	if v.Reason = c.judge(f, v); v.Reason != Allowed {
		v.Limits = v.Limits[:0]
	}
}

// noKey is what a missing key hashes to. It stays unknown even if an operator puts it.
var noKey = HashKey(nil)

// identify runs the tests that come before rules, in their order.
func (p *Policy) identify(c *caller, minVersion uint64, wall int64, v *Verdict) Reason {
	v.Needs, v.KeyID = max(minVersion, c.savedAt), c.keyID
	if !p.read(c) {
		return Stale
	}
	switch v.Version = c.view.version; {
	case minVersion > v.Version:
		return VersionAhead
	case c.savedAt > v.Version:
		return SessionAhead
	case c.keyID == noKey:
		return KeyUnknown
	case c.tenant != nil:
		v.Tenant = c.tenant.id
	}
	switch now := time.Duration(wall).Milliseconds(); {
	case c.key.revoked():
		return KeyRevoked
	case c.tenant == nil:
		return KeyUnknown
	case c.key.expired(now):
		return KeyExpired
	case c.mangled, c.hasSession && !c.session.honors(c.keyID, now):
		return SessionInvalid
	}
	v.HasSession, v.SessionID, v.SessionExpiry = c.hasSession, c.sessionID, c.session.expiry()
	if c.tenant.suspended {
		return TenantSuspended
	}
	return Allowed
}

// read fills c from one version, or reports that the policy is closed. It goes
// round again only if the writer published within these few reads of memory.
func (p *Policy) read(c *caller) bool {
	for v := p.view.Load(); v != nil; v = p.view.Load() {
		c.view, c.tenant = v, nil
		c.key = patched(v.patch.keys, p.keys, table.ID(c.keyID))
		if c.hasSession {
			c.session = patched(v.patch.sessions, p.sessions, table.ID(c.sessionID))
		}
		if n := c.key.profile(); int(n) < len(v.profiles) {
			c.tenant, c.traits = v.tenant(v.profiles[n].tenant), v.traits[v.profiles[n].traits]
		}
		if p.view.Load() == v {
			return true
		}
	}
	return false
}

func patched[R table.Row](patch map[table.ID]R, t *table.Table[R], id table.ID) R {
	if patch != nil {
		if row, ok := patch[id]; ok {
			return row
		}
	}
	return t.Get(id)
}

func (v *view) tenant(number uint32) *tenant {
	if v.patch.tenants != nil {
		if t, ok := v.patch.tenants[number]; ok {
			return t
		}
	}
	return v.tenants[number].Load()
}

// judge runs the tenant's rules and those for all tenants. Any forbid beats every permit.
func (c *caller) judge(f *rules.Facts, v *Verdict) Reason {
	budget := quickBudget
	if c.slowly {
		budget = slowBudget
	}
	own := c.tenant.rules.Judge(f, budget)
	if own.Effect == rules.Forbid {
		v.Rule = own.Rule
		return Rule
	}
	all := c.view.forAll.Judge(f, budget)
	switch {
	case all.Effect == rules.Forbid:
		v.Rule, v.RuleForAll = all.Rule, true
		return Rule
	case own.Effect == rules.Unjudged, all.Effect == rules.Unjudged:
		return Overloaded
	case own.Effect == rules.Permit:
		v.Rule = own.Rule
	case all.Effect == rules.Permit:
		v.Rule, v.RuleForAll = all.Rule, true
	case !c.tenant.allowByDefault:
		return NoRule
	}
	return Allowed
}
