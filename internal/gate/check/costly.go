package check

import (
	"errors"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A call is costly if its rules take longer than a check may, which has others queued behind it.
// Each rule is bounded, but a tenant may have 100,000 that no index can tell apart. Such calls step
// aside and take turns on a quarter of the cores, so they get the same answer, later. Tenants
// share those by time (turns.go), so one with slow rules gets no more of them than another.

var errCostly = errors.New("the rules for this call take too long to run: make them fewer, or have each require a key, an address or some text")

// costly is also true of a call whose JWT has yet to be verified.
func (a *Answer) costly() bool {
	return a.Reason == policy.Overloaded && a.Fault != policy.ErrRulesPostponed
}

// decideAside is decide for a caller that may block.
func (k *Checker) decideAside(c *Call, a *Answer) {
	if !a.costly() {
		k.decide((*policy.Policy).Decide, c, k.clock.Now(), a)
	}
	if a.unverified() {
		k.verify((*policy.Policy).Decide, c, a)
	}
	if a.costly() && !a.unverified() {
		procs.Widen()
		k.costlyTurns.take(a.Tenant, func() { k.decide((*policy.Policy).DecideSlowly, c, k.clock.Now(), a) })
	}
}
