# BU13: a shadow bucket counts no call as over

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** At three times its rate, a shadow bucket said that it would refuse nothing. Enforced, it refused 210 of the same calls.

**The cause.** `pay` (`grant/charge.go`) counts a call as over only if one second's spending passes the burst, or a count found the bucket empty. `refill` forgives the debt each second.

**The suggested fix, untried.** Carry a shadow's debt, or count a call as over when the region has no units and none have come.

**The test.** `TestAShadowBucketCountsTheCallsThatItWouldRefuse`, in `internal/quota`, is expected to fail. Its control passes.
