# BU10: after its cost falls, a bucket is dealt to one gate

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A bucket of 500 a second at a cost of 50 is rewritten as 10 a second at a cost of 1. One gate is then dealt all of it for good, and bursts elsewhere get nothing.

**The cause.** `followCost` (`ledger/ledger.go`) skips buckets, so the first grain stays, and is now over a second's refill.

**The suggested fix, untried.** Announce a new grain when a bucket's terms change, for plans too.

**The test.** `TestABucketIsStillDealtToEveryRegionAfterItsCostFalls`, in `internal/quota`, is expected to fail. Its control passes.
