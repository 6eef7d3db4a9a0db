# An empty bucket said `share_empty`, however slowly it refilled

**Fixed for slow buckets.** A tenant's token bucket said `limit_reached` only if one gate had paid for all of it. Otherwise its callers got `share_empty` with `Retry-After: 1`, though the next unit was minutes away. That needed no fault. No call too many or too few was allowed.

**Found by** [the record of banks](../audits/record-with-banks.md). A bucket of 1,000 a day with a burst of 100 allowed just 100 calls, and then said `share_empty` 195 times. Holders said `limit_reached` there.

**Cause.** Receipts and the answers to asks said what was spent of a window, and nothing of a bucket. So a gate counted only its own calls.

**Fix.** A bank that is asked by one that is refusing calls says the most that it can have, counting what it has lately given (`internal/bank/levels.go`). `TestASlowBucketThatTwoRegionsHaveEmptiedIsReached` and `TestASlowBucketThatIsEmptyEverywhereSaysForHowLong` show it.

**What is left.** In simulation, 95 to 100% of refusals say `limit_reached` if a call takes a minute or more to refill, or if one region has the calls. With five regions all refusing, 20% do at 6 a minute and none at 60 a minute, since parts of a unit keep moving and are counted twice.
