package check

import (
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A state is what a call waits for. The package's comment has a picture of them.
type state uint8

const (
	ready        state = iota // nothing: its answer is final
	lacksVersion              // the version or the session that it presents
	lacksTurn                 // a turn for its costly rules or its new JWT (costly.go)
	lacksReceipt              // the bank's answer to its hop; from the hop until then, its charge belongs to the bank's node
	heldAtEdge                // the time when a window that is spent has surely ended (holds.go)
	heldForUnits              // units of other regions, under its limit's waitMs (holds.go)
)

// Check decides a call. now is any reading of the gate's clock since the call arrived, such as the
// At of the answer before it in a batch. It never waits for the network, or for the feed.
//
// It reads the policy and the lease without a lock. It takes these locks, each for a moment:
//   - that of the purse, if the call has limits, and that of the bank if this gate is it and the purse has too little;
//   - that of the places, if the call must wait;
//   - that of the decision log's queue or the spans', if the call is sampled for it;
//   - the clock's, once after the system's time has been stepped.
//
// Once an Answer has been used for a call like this one, it allocates only if the call is sampled,
// must wait, or has an address or an amount that is malformed. The gate's hotpath_test.go holds it to all this.
//
// If it returns false the answer is not ready, and the call holds a place among the waiters:
// the caller must go on to Wait, from any goroutine. The call then points at the answer's own copy of its bytes,
// so the memory that it was read from may be reused as soon as Check returns.
func (k *Checker) Check(c *Call, now clock.Instant, a *Answer) (done bool) {
	a.begin(c, now)
	a.arrived = now.Mono
	k.decide((*policy.Policy).Decide, c, now, a)
	k.charge(a)
	if done = k.endFirstPass(c, a); done {
		k.tallies.count(a)
		k.tallies.of(a).observe(k.clock.Now().Mono-a.arrived, 1)
	}
	return done
}

// endFirstPass finishes a call that has just been decided and charged, unless it must wait.
func (k *Checker) endFirstPass(c *Call, a *Answer) (done bool) {
	switch {
	case a.ahead() && k.mayWaitForVersion(c, a):
		a.state = lacksVersion
	case a.costly() && k.mayStepAside(c, a):
		a.state = lacksTurn
	}
	if a.state != ready {
		if k.takePlace(c, a) {
			a.own(c)
			return false
		}
		k.goWithout(a)
	}
	k.finish(c, a)
	return true
}

// Wait finishes a check that Check could not. It blocks for LongestWait at most for a version,
// for as long as a new JWT and costly rules take, and then for bank.HopTimeout at most for a hop.
// A call that would be refused may be held instead, until its limit's waitMs after it arrived, and then hops once more.
func (k *Checker) Wait(c *Call, a *Answer) {
	for a.state != ready {
		k.await(c, a)
		k.nextPass(c, a)
	}
	k.finishWait(c, a)
}

// await returns when a call should go on.
func (k *Checker) await(c *Call, a *Answer) {
	switch a.state {
	case lacksVersion:
		k.awaitVersion(c, a)
	case lacksTurn: // it waits for that as it is decided
	case lacksReceipt:
		k.awaitReceipt(a)
	case heldAtEdge, heldForUnits:
		k.awaitHold(a)
	default:
		panic("check: a call waits for nothing")
	}
}

// nextPass goes on with a call that has waited. After a hop it never blocks.
func (k *Checker) nextPass(c *Call, a *Answer) {
	if a.state == lacksReceipt {
		k.takeReceipt(c, a)
	} else {
		k.decideAside(c, a)
		k.charge(a)
	}
	if a.ReleaseWorkspace(); a.isHeld() && !k.keepPlace(c, a) {
		k.goWithout(a)
	}
}

// goWithout makes a call ready that has no place to wait in.
func (k *Checker) goWithout(a *Answer) {
	switch {
	case a.state == lacksReceipt:
		k.payWithoutBank(a)
	case a.isHeld():
		k.tallies.crowdedOut.Add(1)
		k.answerByCharge(a)
	}
	a.state = ready
}

// Forgo is in place of Wait, for a front that finds it has no room to keep the call. It is answered as if it had found no place.
func (k *Checker) Forgo(c *Call, a *Answer) {
	k.goWithout(a)
	k.finishWait(c, a)
}

// Decide is Check and, if need be, Wait, for a caller that may block.
func (k *Checker) Decide(c *Call, a *Answer) {
	if !k.Check(c, k.clock.Now(), a) {
		k.Wait(c, a)
	}
}

// Refuse answers a call that its front could not read, or has no time for.
func (k *Checker) Refuse(reason policy.Reason, fault error, a *Answer) {
	a.Overrule(reason, fault)
	k.tallies.count(a)
}

// finishWait is finish, for a call that has held a place.
func (k *Checker) finishWait(c *Call, a *Answer) {
	k.endHold(a)
	k.leavePlace(a)
	k.finish(c, a)
	k.tallies.count(a)
	k.tallies.of(a).observe(k.clock.Now().Mono-a.arrived, 1)
}

// finish accounts for a final answer. The caller must then add it to a tally, which tells the reporter that there is usage to drain.
func (k *Checker) finish(c *Call, a *Answer) {
	if c.Preflight && a.Reason == policy.KeyUnknown { // so it is well formed, and the gate holds a lease
		a.Reason = policy.Allowed
	}
	a.tellsKey = k.tellsKey && !c.Preflight
	if len(a.Holds) > 0 {
		k.finishHolds(a)
	}
	a.meter.Count(&a.Verdict, a.At.Wall)
	if a.HasShadows() && a.CountShadows(a.At.Wall) {
		k.tallies.of(a).shadowed.Add(1)
	}
	if c.Claims.Any() {
		k.warnOfClaims(a)
	}
	if k.decisions != nil {
		k.decisions.offer(c, a)
	}
	if c.Traceparent != nil && k.spans != nil {
		k.spans.offer(c, a, k.clock.Now().Mono)
	}
}
