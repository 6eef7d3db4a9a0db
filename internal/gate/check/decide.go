package check

import (
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Test is the part of a decision that the policy makes.
type Test func(p *policy.Policy, c *policy.Call, wall int64, v *policy.Verdict)

// decide runs every test but quota. The order is the point: the lease is taken before the policy
// is read, so it never rests on a later version than the one that decides, and it is compared with
// the clock after, so a pause in between cannot go unseen.
func (k *Checker) decide(test Test, c *Call, now clock.Instant, a *Answer) {
	view := k.view.Load()
	test(view.Policy, &c.Call, now.Wall, &a.Verdict)
	k.checkLease(view, test, c, k.clock.Now(), a)
}

// checkLease lets a verdict stand if its view's lease still held at a time after it was given.
func (k *Checker) checkLease(view *View, test Test, c *Call, after clock.Instant, a *Answer) {
	a.At, a.RetryAfter, a.leasedUntil = after, 0, view.Until
	a.Windows, a.id, a.Ticket = a.Windows[:0], a.id[:0], a.Ticket[:0]
	if a.idKey != view.IDKey || a.checker != k { // during a collection each write of a pointer is dear
		a.idKey, a.ticketKey, a.checker = view.IDKey, view.TicketKey, k
	}
	view.Policy.RecordUse(&a.Verdict, after.Wall)
	if a.meter != view.Meter {
		a.meter = view.Meter
	}
	switch {
	case a.isMalformed():
	case a.At.Mono >= view.Until || a.Reason == policy.Stale:
		if newer := k.view.Load(); newer != view && a.At.Mono < newer.Until {
			k.decide(test, c, a.At, a) // a snapshot or a proof came in meanwhile
			return
		}
		a.Overrule(policy.Stale, nil)
	case c.MinVersion != 0 && len(k.view.Load().Lost) != len(view.Lost):
		k.decide(test, c, a.At, a) // a recovery came in meanwhile, and may have taken the policy past a lost token
	case view.hasLost(c.MinVersion) || a.Reason == policy.SessionInvalid && view.hasLostSession(c.Session):
		a.Overrule(policy.VersionLost, nil)
	case a.ahead():
		a.Overrule(a.Reason, nil)
	case a.costly() && !a.unverified():
		a.Overrule(a.Reason, errCostly)
	case a.Reason == policy.Overloaded:
		a.Overrule(a.Reason, a.Fault)
	}
}

// Identify is Check for a request that needs only to know who is calling. It charges nothing and counts nothing.
// If it returns false the caller must go on to AwaitIdentity, with the call's Credentials.
func (k *Checker) Identify(test Test, c *Call, a *Answer) (done bool) {
	k.decide(test, c, k.clock.Now(), a)
	mayWait := a.ahead() && c.maxWait() > 0 || a.unverified()
	return !mayWait || !k.takePlace(c, a)
}

// AwaitIdentity is for the rare request that names a version which has not arrived, or has a JWT that is new.
func (k *Checker) AwaitIdentity(test Test, c *Call, a *Answer) {
	defer k.leavePlace(a)
	if a.ahead() {
		k.versions.Await(a.Needs, c.maxWait())
		k.decide(test, c, k.clock.Now(), a)
	}
	if a.unverified() {
		k.verify(test, c, a)
	}
}
