# BU4: a rolling restart takes half of a bucket that is in use

**Fixed,** but for [a few seconds' refill](bucket-lacks-seconds.md).

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** A tenant has 10 calls a second and a burst of 1,000, and sends 5 a second. After a clean rolling restart 402 to 532 were left, against 890 to 1,000 before.

**The cause.** A gate kept units beyond its room if it had had a call in the last 3 s. `refill` (`grant/bucket.go`) takes the whole bucket's refill from each such gate every second.

**The fix.** A gate sends those units round the others in the last second in which it has room for them, and each keeps what it will have room for (`Overhang`, and `custody/surplus.go`).
Units that arrive within their second cost nothing. They stay only if calls are waiting for them. No rule of the bound changed, so it needs no new format. On real processes, 963 to 1,006 calls passed after the restart.

**What failed.** Spilling a surplus as soon as it exists does not cure it, since each lot has paid a second's refill by then.

**The cost.** Around a change of the roster or the weights, a gate looks twice a second at each bucket that takes over 3 s to fill. That work was not measured.
With the fixes of BU2 and BU3, these cells of the table of buckets fell by over two points. Burst-of-one cells rose by up to ten.

| Bucket and traffic | Before | After |
|---|---|---|
| 60 a minute, spread evenly at 150% | 88.0% | 81.1% |
| 10 a minute with a burst of 20, likewise | 87.1% | 84.9% |
| 100 a second with a burst of 300, all at once and retried twice | 264.5 calls | 245.2 calls |
| The same with a burst of 1,000 | 906.0 calls | 901.7 calls |

**The test.** `TestARollingRestartLeavesABucketInUseFull`, in `internal/quota`.
