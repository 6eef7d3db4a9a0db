# UF5: a plan's bucket that is added and edited while no gate runs begins empty

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** Good calls are refused until the bucket refills. No limit is passed. It is what is left of [C31](c31-new-bucket.md).

**Found by** an outside test of the fixes to buckets, on real processes.

**How it shows.** The gates were stopped cleanly. A tenant was given a plan with a bucket of 50, which was then raised to 500. Another's was lowered from 500 to 50. Once the gates had started, both allowed 0 calls of 50, in two runs of two.
A move between a tenant's own bucket and a plan's does the same. A plan that was not edited, and a tenant's own bucket that was, each allowed 50.

**Cause.** Until some gate is dealt a bucket, an edit may stand as the terms that it was made with. `Ledger.keepsFirstFill` and the gate's `editBucket` allow that only outside a plan. So a gate takes a plan's edit for one that it has missed, and grants no first fill.

**Why it stays.** No fix was tried. A plan's edits are recorded once for all of its tenants, some of whose buckets may be long spent, so the two conditions cannot simply go. Each account would need its own record of the first burst.
Both first attempts at the same fix for a tenant's own bucket went wrong, and one allowed 3,999 calls of 10.

**Test.** `TestAPlansBucketThatIsEditedBeforeAnyGateRunsHasItsFirstBurst`, in `internal/quota/safety`, is expected to fail: it allows 0 calls of 50. Its control is the tenant's own bucket.
