package check

import "github.com/tollgate/tollgate/internal/policy"

// CountShed counts calls that a front has refused for overload, all with the same answer, in place of Refuse for each.
func (k *Checker) CountShed(calls int, a *Answer) {
	k.tallies.of(a).byReason[policy.Overloaded].Add(uint64(calls))
}
