# BU10: after its cost falls, a bucket is dealt to one gate

**Fixed in format 10.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** A bucket of 500 a second at a cost of 50 is rewritten as 10 a second at a cost of 1. One gate was then dealt all of it for good, and bursts elsewhere got nothing.

**The cause.** A bucket is dealt in pieces, whose size is its grain. `followCost` (`ledger/ledger.go`) skipped buckets, so the first grain stayed, and was now over a second's refill.

**The fix.** A new bucket with a burst of over 50 calls gets the finest grain, which no later edit can outgrow. Any other bucket gets a new grain once edits have left the old one too coarse (`HasCoarseGrain`).
An edit of a plan visits no account, so there a gate asks for the new grain when it next has a call.

**The cost.** With the finest grain a region holds a part of a call. Cells of the table of buckets fell by up to 1.3 points, and a first burst by up to 0.7 of a call.

**The tests.** `TestABucketIsStillDealtToEveryRegionAfterItsCostFalls` and `TestAPlansBucketIsDealtToEveryRegionAgainAfterItsCostFalls`, in `internal/quota`.
