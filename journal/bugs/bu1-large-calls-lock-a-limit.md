# BU1: large calls in several regions lock a short limit

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** Four regions each retry a call that costs 300 of 1,000. Three would fit, but none passes in 30 s, and calls of 1 in the fifth region are refused too. Buckets lock in the same way.

**The cause.** A region keeps all that it has for its own call, though that cannot pay for it (`giftForHeld`, in `holder/held.go`). Each retry renews the claim, and nothing breaks the tie.

**The fix.** All regions put needs in one order: the cheapest call first, and then the lowest region (`tuning.Need`). A region that cannot pay its own call keeps nothing against an earlier need.

**What failed.** That order alone passed the story, and failed over 600 of 1,500 histories of the adversary (`quotasim.Retriers`). Three more changes, made together, ended those: a call that gets `limit_reached` no longer counts as demand,
a gate names its cheapest refused call in place of its last, and no forecast takes the units of a waiting call.

**The tests.** `TestLargeCallsInSeveralRegionsDoNotLockALimit`, and `TestSomeRetriedCallThatFitsAlwaysPasses`, which passed 1,500 histories.

**The cost.** A dear call waits for as long as cheaper ones are being refused.
