# BU1: large calls in several regions lock a short limit

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** Four regions each retry a call that costs 300 of 1,000. Three would fit, but none passes in 30 s, and calls of 1 in the fifth region are refused too. Buckets lock in the same way.

**The cause.** A region keeps all that it has for its own call, though that cannot pay for it (`giftForHeld`, in `holder/held.go`). Each retry renews the claim, and nothing breaks the tie.

**The suggested fix, untried.** Order the claims by age or by region. A region that cannot pay its call gives way to an earlier claim, and to calls that can be paid.

**The test.** `TestLargeCallsInSeveralRegionsDoNotLockALimit`, in `internal/quota`, is expected to fail. Its control passes.
