# A first burst is refused beyond its region's share

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/limits.md#what-burst-passes) states.

**Open.**

**Found by** [the list of promises](../audits/promises.md).

**How it shows.** With no fault and no wait, 200 of a first burst of 500 pass on an unused limit of 1,000.

**The cause.** The other units are in other regions, and a call does not wait for those unless its limit has `waitMs`.

**The fix.** None is known without a wait.

**The test.** `TestAFirstBurstPassesThoughItIsOverItsRegionsShare`, in `internal/quota`, is expected to fail. Its control passes.
