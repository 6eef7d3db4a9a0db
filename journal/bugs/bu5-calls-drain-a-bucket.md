# BU5: calls at half of its rate drain a full bucket

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** After 25 s of such calls, mostly in one region, a burst of 900 on a bucket of 1,000 got 671 to 851, with a wait.

**The cause.** That of [BU4](bu4-deploy-drains-a-bucket.md). Here the surpluses come from new weights, as the region becomes the usual one.

**The suggested fix, untried.** That of BU4.

**The test.** `TestCallsAtHalfItsRateLeaveABucketFull`, in `internal/quota`, is expected to fail. Its control passes.
