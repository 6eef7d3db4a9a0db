# EV22: a call that can never pass is told to retry in a second

**Fixed.**

**Found by** an outside test of everyday use, on real processes.

**How it shows.** A call that costs 11 on a subject's burst of 10 gets `limit_reached` with `Retry-After: 1`, every time. An ordinary bucket does the same.

**The cause.** `refuse` (`subject/charge.go`) gives the time to gain the missing units, though the bucket cannot hold them.

**The fix.** Such a call is told to wait for an hour, or for as long as the bucket takes to fill if that is longer. Only an edit can help it.

**The tests.** `TestACallThatCanNeverPassIsNotToldToRetrySoon` and `TestACallOverABucketsBurstIsNotToldToRetrySoon`.
