# MO5: a new tenant of a raised plan is lent by the old limit

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A plan with a declared home is raised from 100 a month to 1,000. A tenant that signs up later sends a first burst of 800 from home, and 230 to 626 passed.

**The cause.** `ceilingBeforeRaises` gives a new account its plan's earlier limit. Each region lends only its share of that, until the log has its word.

**The suggested fix, untried.** Ignore that cap for an account that was made after the raise. Have a declared home state a raise without waiting for a call.

**The test.** `TestANewTenantOfARaisedPlanHasItsFirstBurstAtHome`, in `internal/quota/broker`, is expected to fail. Its control passes.
