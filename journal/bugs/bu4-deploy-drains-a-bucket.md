# BU4: a rolling restart takes half of a bucket that is in use

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant has 10 calls a second and a burst of 1,000, and sends 5 a second. After a clean rolling restart 402 to 532 were left, against 890 to 1,000 before.

**The cause.** `TendSurplus` keeps a surplus at any gate that had a call in the last 3 s. `refill` (`grant/bucket.go`) takes the whole bucket's refill from each such gate every second.

**The suggested fix, untried.** Keep only what the gate's calls will use in a few seconds, and spill the rest at once.

**The test.** `TestARollingRestartLeavesABucketInUseFull`, in `internal/quota`, is expected to fail. Its control passes.
