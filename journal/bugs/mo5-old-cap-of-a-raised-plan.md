# MO5: a new tenant of a raised plan is lent by the old limit

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A plan with a declared home is raised from 100 a month to 1,000. A tenant that signs up later sends a first burst of 800 from home, and 230 to 626 passed.

**The cause.** `ceilingBeforeRaises` gives a new account its plan's earlier limit. Each region lends only its share of that, until the log has its word.

**The fix.** From format 10, an account that is made after the raise gets a cap of its own, at its limit. That costs it a row. A declared home also states a raise without waiting for a call, so its death can forfeit its part of that raise.

**The test.** `TestANewTenantOfARaisedPlanHasItsFirstBurstAtHome`, in `internal/quota/broker`, failed first.
