package check

import "time"

// warnOfClaims tells the operator, now and then, that callers of a tenant send facts which the gate does not believe.
// A proxy may hide the detail of a refusal, and a cost that only usage would have counted causes none.
func (k *Checker) warnOfClaims(a *Answer) {
	const every = 10 * time.Minute
	if due := k.claimsWarningDue.Load(); a.Tenant != "" && int64(a.At.Mono) >= due && k.claimsWarningDue.CompareAndSwap(due, int64(a.At.Mono+every)) {
		k.log.Warn("a call has an amount, a cost or attributes, which its listener does not believe: such calls get 400 if a rule or a limit needs them, "+
			"and add one unit to usage; see trust_facts", "tenant", a.Tenant)
	}
}
