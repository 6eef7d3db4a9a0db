# TI4: lowering only a bucket's rate takes most of its units

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed in format 10,** for a calm cluster. It only refused, and 0.2.0 does the same.

**Found by** an outside test of edits, on real processes.

**How it showed.** A full bucket of 300 has its rate lowered from 100 a second to one, on a calm cluster. It then allowed 28. A bucket of 1,000 that went from 6,000 a minute to 6 allowed 80, and needed hours to refill.

**The cause.** Gates carry only the burst less about two seconds' refill. The rest of a full bucket is the refill of the coming windows, which shrinks with the rate.
By reading, the larger losses came of [the grain](bu10-old-grain-of-a-bucket.md): at the new rate it moved rooms between gates, and the units paid for their journey at the old one.

**The fix.** A gate saves what those windows lose, up to its part of what may now be carried, and has it back three seconds later, when its room grows. `grant/slowing.go` has the argument for the bound.
A second edit, or a change of the roster or the weights, within those seconds takes what was saved. That is at most about two seconds' refill at the old rate.

**What is left.** A bucket that was made before format 10, or with a burst of 50 calls or fewer, has a coarser grain. By reading it can still lose units when a much lower rate moves its rooms.

**The tests.** `TestALowerRateLeavesAFullBucketFull` and the adversary `TestNoLowerRateOverspendsABucket`, in `internal/quota/safety`. These are its histories that overspend, of 300.

| Change to the rule | Overspent |
|---|---|
| None | 0 |
| A gate saves the whole rise, and more | 89 |
| Saved units come back one second after the room grows | 6 |
| Two seconds after | 17 |
| They outlast a change of the deal | 0, so that rule rests on reasoning |

**The test of what is open.** `TestALowerRateLeavesABucketFullThroughADeploy` and `TestALowerRateLeavesASmallBucketFull` are expected to fail. Their buckets allow 54 calls of 300, and 3 of 40.
