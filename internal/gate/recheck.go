package gate

import "github.com/tollgate/tollgate/internal/policy"

// Preview returns what the policy says of a call now. It charges nothing and counts nothing, and may block for a moment.
// The answer is only working space.
func (g *Gate) Preview(c *Call, a *Answer) policy.Reason {
	if g.judge((*policy.Policy).Decide, c, g.clock.Now(), a); a.costly() {
		g.judgeAside(c, a)
	}
	return a.Reason
}

// Recheck is Preview for a call that was allowed and is still open. It is asked many times
// a second, so if the call's rules are costly it goes by the credential alone.
func (g *Gate) Recheck(c *Call, a *Answer) policy.Reason {
	if g.judge((*policy.Policy).Decide, c, g.clock.Now(), a); a.unverified() {
		g.verify((*policy.Policy).Decide, c, a)
	}
	if stoppedAtRules := a.Reason == policy.Overloaded && !a.unverified(); stoppedAtRules {
		return policy.Allowed
	}
	return a.Reason
}
