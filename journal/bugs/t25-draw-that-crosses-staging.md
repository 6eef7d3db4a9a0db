# T25: a few units are lost when a large plan's limit is removed and put back at once

**Fixed in format 9,** where [the log refuses such a draw](../superseded/closed-accounts.md). The rest of this page is from before that.

**Found by** a tester of [T12's fix](t12-staged-limit.md), on real processes.

**How it shows.** A plan of 2,500 tenants had limits removed, staged and put three times, under traffic and clean restarts. In each of two runs, one tenant got 413 or 414 calls of 420, and then `limit_reached`. The other 348 limits were exact.

**The likely cause** is the cost of that fix. A gate drops a draw that the log granted out of a staged limit, since that limit may be higher than any that comes into force. Nothing gives the draw back to the reserve.
Both losses were of the only limit that had a reserve just before it was removed. But a run that was aimed at this lost nothing in 240 limits, so it is not proved to be what the tester saw.

**Why it is not fixed.** To keep the draw let a window pass its limit, which is worse. The ledger would have to refuse it, and that needs a new format. `TestADrawThatCrossesStagingIsNotLost` is expected to fail.
