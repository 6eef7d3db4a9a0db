# MO11: `RateLimit` counts a retired region's forfeited share as left

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A tenant's home dies and is retired. Its last allow said that 880 remain, and the next call got `limit_reached`.

**The cause.** `Spender.correct` passes only what is lost to the table. An abandoned region's units stay in doubt, and never become lost.

**The fix.** The correction includes `Record.Abandoned`, also for windows with no row. Gates work it out again when a region is given up or returns.

**The test.** `TestRateLimitLeavesOutWhatARetiredRegionForfeited`, in `internal/quota/broker`, failed first.
