# An empty bucket says `share_empty`, however slowly it refills

**Open.** A tenant's token bucket says `limit_reached` only if one gate has paid for all of it. Otherwise its callers get `share_empty` with `Retry-After: 1`, though the next unit may be minutes away. It needs no fault. No call too many or too few is allowed, and a bucket with `per` is exact.

**Found by** [the record of banks](../audits/record-with-banks.md). A bucket of 1,000 a day with a burst of 100 allowed just 100 calls, and then said `share_empty` 195 times. Holders said `limit_reached` there. `TestASlowBucketThatTwoRegionsHaveEmptiedIsReached` is expected to fail.

**Cause.** Receipts and the answers to asks say what is spent of a window, and nothing of a bucket. So a gate counts only its own calls.

| Fix | What stands in its way |
|---|---|
| Add up what each region has spent, less the refill. | Each must take off the whole bucket's refill, so the sum is seldom within a call of the burst. It misses what a fault has forfeited. |
| Add up the regions' levels, once nothing has moved for a while, as for windows. | Regions that are refusing calls pass room and parts of a unit to and fro. Gates' floats must be recalled first. |
| Add up each region's level, plus what it has given, less what it has been given. No gift changes that sum. | It looks best. Backups must keep those totals, floats must be recalled, and the adversary must learn to judge a bucket's `limit_reached`, or [C11](c11-bucket-called-empty.md) could return. |
