# A wait does not pass the whole burst of a shallow bucket

**Open.**

**Found by** our measurements of held calls.

**How it shows.** A full bucket has 100 a second, a burst of 100 and a wait of 800 ms. In simulation it passes 70 of 95 calls at once. With 10 a second it passes them all.

**The cause.** Not traced beyond [the decision on held calls](../decisions/held-calls.md). Its burst is only a second's refill.

**The fix.** None is known. Spending early twice was tried and left out.

**The test.** `TestAWaitPassesABucketsWholeBurst`, in `internal/quota`, is expected to fail. Its control passes.
