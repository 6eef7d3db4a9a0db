# BU6: a full bucket refuses one call again and again, away from its home

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant with a declared home has 3 calls a second and a burst of 10. One call in another region got `share_empty` 40 times in 40 s. In simulation that depends on when in the second it is retried: at 0.1 s it never passes, and at 0.6 s its first retry does.

**The cause.** By reading, the region has room for less than one call. `trade` (`holder/trade.go`) asks by its forecast, and `KeepingHome` keeps the deal from following the calls.

**The suggested fix, untried.** Fetch units and room for any refused call that its region has no room for. Or deal each region room for one call.

**The test.** `TestOneCallToAFullBucketPassesAwayFromItsHome`, in `internal/quota`, is expected to fail. Its control passes.
