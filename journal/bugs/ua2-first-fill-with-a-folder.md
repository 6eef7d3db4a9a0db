# UA2: a bucket that is added and edited while no gate runs begins empty, if the gates kept their folders

**Fixed.**

**Found by** an outside test of [C31's fix](c31-new-bucket.md), on real processes.

**How it showed.** All gates were stopped, a bucket was added and then raised or lowered, and the gates started. It allowed 0 calls of 50. With the gates' folders removed it allowed 50.

**The cause.** A gate with a folder catches up entry by entry, and so sees the edit. `editBucket` (`grant/bucket.go`) could not refill, took the gate to have been out of touch, and so gave up the first fill. C31's test started a new gate, which sees only the last terms.

**The fix.** If the log lets an edit stand as a bucket's first terms, a gate that has never been filled does so too. It then has what a new gate would have. This costs nothing.

**The test.** `TestAGateThatReplaysTheEditsOfAnUnfilledBucketHasItsFirstBurst`, in `internal/quota/safety`, allowed 0 calls before the fix.
