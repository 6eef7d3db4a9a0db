package policy

import "github.com/tollgate/tollgate/internal/sys/clock"

// A Recheck is a way to decide again a call that was allowed and is still open.
type Recheck struct {
	Slowly bool // as DecideSlowly
	// LapsedSession takes the call's session for good with no look at it. A session is forgotten soon after it expires.
	LapsedSession bool
}

// Decide is like Policy.Decide.
func (r Recheck) Decide(p *Policy, call *Call, wall clock.UnixNanos, v *Verdict) {
	calls, verdicts, budget := []*Call{call}, []*Verdict{v}, quickBudget
	if r.Slowly {
		budget = slowBudget
	}
	if present(calls, verdicts, v.workspace()); r.LapsedSession {
		v.caller.hasSession, v.HasSession, v.SessionID = false, true, v.caller.sessionID
	}
	p.conclude(calls, wall, budget, verdicts, v.workspace())
}

// Reidentify is Identify for a call that was allowed and is still open. Some such calls outlast an
// expiry, so it says KeyExpired just if that of the key or of the session is all that is wrong.
func (p *Policy) Reidentify(call *Call, wall clock.UnixNanos, v *Verdict) {
	p.identifyThen(call, wall, v, func(*view) {
		switch c := &v.caller; {
		case v.Reason != KeyExpired && v.Reason != SessionInvalid:
		case c.mangled, c.hasSession && !c.session.honors(v.KeyID, 0):
			v.Reason = SessionInvalid
		case c.tenant.suspended:
			v.Reason = TenantSuspended
		default:
			v.Reason = KeyExpired
		}
	})
}
