# BU5: calls at half of its rate drain a full bucket

**Fixed,** but for [a few seconds' refill](bucket-lacks-seconds.md).

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** After 25 s of such calls, mostly in one region, a burst of 900 on a bucket of 1,000 got 671 to 851, with a wait.

**The cause and the fix** are those of [BU4](bu4-deploy-drains-a-bucket.md). Here the surpluses came from new weights, as the region became the usual one. On real processes the burst now gets 900 of 900.

**The test.** `TestCallsAtHalfItsRateLeaveABucketFull`, in `internal/quota`.
