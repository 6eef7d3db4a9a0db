package check

import (
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Preview returns what the policy says of a call now. It charges nothing and counts nothing, and may block for a moment.
// The answer is only working space.
func (k *Checker) Preview(c *Call, a *Answer) policy.Reason {
	if k.decide((*policy.Policy).Decide, c, k.clock.Now(), a); a.costly() {
		k.decideAside(c, a)
	}
	return a.Reason
}

// An OpenCall is one that was allowed, and is still going on.
type OpenCall struct {
	*Call
	OutlastsExpiry bool   // expiries are judged as of its start
	Lapse          *Lapse // of its session, or nil

	began clock.UnixNanos

	// Its rules last allowed it at this version, under a lease that lasted until then.
	version     uint64
	leasedUntil time.Duration
}

// Open returns the call that the answer has allowed.
func (a *Answer) Open(c *Call) *OpenCall {
	return &OpenCall{Call: c, began: a.At.Wall, version: a.Version, leasedUntil: a.leasedUntil}
}

// SetURI makes it a call that no rule has allowed yet. It leaves the original as it is.
func (o *OpenCall) SetURI(uri []byte) {
	changed := *o.Call
	changed.URI = uri
	o.Call, o.version, o.leasedUntil = &changed, 0, 0
}

// Recheck is Preview for an open call. It is asked many times a second, so costly rules are run again only
// once the policy has changed and the lease of their last verdict is over. That keeps the bound on a change.
func (k *Checker) Recheck(o *OpenCall, a *Answer) policy.Reason {
	if k.decide(o.test(policy.Recheck{}), o.Call, k.clock.Now(), a); a.unverified() {
		k.verify(o.test(policy.Recheck{}), o.Call, a)
	}
	if stoppedAtRules := a.Reason == policy.Overloaded && !a.unverified(); stoppedAtRules {
		switch {
		case a.Version == o.version:
			a.Reason = policy.Allowed
		case a.At.Mono < o.leasedUntil:
			return policy.Allowed
		case a.costly():
			k.costlyTurns.take(a.Tenant, func() { k.decide(o.test(policy.Recheck{Slowly: true}), o.Call, k.clock.Now(), a) })
		}
	}
	if a.Reason == policy.Allowed {
		o.version, o.leasedUntil = a.Version, a.leasedUntil
	}
	return a.Reason
}

func (o *OpenCall) test(r policy.Recheck) Test {
	return func(p *policy.Policy, c *policy.Call, wall clock.UnixNanos, v *policy.Verdict) {
		if o.OutlastsExpiry {
			r.LapsedSession = o.Lapse != nil && o.Lapse.seen.Load()
			wall = o.began
		}
		r.Decide(p, c, wall, v)
	}
}
