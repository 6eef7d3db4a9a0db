# BU2: a slow bucket refuses a burst at its home

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** Of 400 calls at once to a full bucket of 500, the gate that is not the holder passed 20 to 130. It took a rate of under 3 calls a second.

**The cause.** A gate reports only the need of its first waiting call, and the holder of a pooled bucket sent only that. So each round brought about one call, and a call gives up after 64 rounds.

**The fix.** The holder also sends a gate as much as it has spent in that second, up to half of what is spare (`pool`, in `holder/bucket.go`). The grant doubles at each round. On real processes, nine bursts each passed 400 of 400.

**What failed.** Reporting the need of every waiting call, with larger grants, left 2 of 9 bursts short.

**The cost.** What a burst leaves of its last grant lies at a gate with no room, and has to be sent back.

**The test.** `TestAFullBucketPassesABurstAtEitherGateOfItsHome`, in `internal/quota`.
