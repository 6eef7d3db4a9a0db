# BU13: a shadow bucket counts no call as over

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** At three times its rate, a shadow bucket said that it would refuse nothing. Enforced, it refused 210 of the same calls.

**The cause.** `pay` (`grant/charge.go`) counted a call as over only if one second's spending passed the burst, or a count found the bucket empty. `refill` forgave the debt each second.

**The fix.** A shadow bucket's debt is carried, and units are fetched for it as for a refusal. Once a debt has gone unpaid for a second, further calls count as over (`grant/shadowbucket.go`).
In simulation, three buckets counted no call at 50% or 80% of their rates. At three times the rate they counted within 5% of what a central bucket refuses.

**The cost.** A shadow bucket that is over now sends the messages of an enforced one. A gate that is cut off counts the calls that it would have refused, though the whole bucket may have units.

**The tests.** `TestAShadowBucketCountsTheCallsThatItWouldRefuse` and `TestAShadowBucketCountsAboutAsManyCallsAsACentralOneWouldRefuse`, in `internal/quota`.
