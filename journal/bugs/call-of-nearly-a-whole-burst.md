# A call that costs nearly a whole burst is refused however often it is retried

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** [the measurements of calls with their own costs](../decisions/own-costs.md#retries-starved-a-bucket).

**How it shows.** In two minutes of retries, an unused bucket of 300 pays for no call of 295.

**The cause.** Units that are gathered for the call are a surplus, which gives up the refill, so the bucket never fills while it is retried.

**The fix.** That page has what was tried. It helped smaller calls, and not these.

**The test.** `TestACallThatCostsNearlyAWholeBurstPassesInTheEnd`, in `internal/quota`, is expected to fail.
