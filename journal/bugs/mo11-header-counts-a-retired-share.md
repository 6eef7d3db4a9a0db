# MO11: `RateLimit` counts a retired region's forfeited share as left

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A tenant's home dies and is retired. Its last allow said that 880 remain, and the next call got `limit_reached`.

**The cause.** `Spender.correct` passes only what is lost to the table. An abandoned region's units stay in doubt, and never become lost.

**The suggested fix, untried.** Add `Record.Abandoned` to the correction, also for windows with no row.

**The test.** `TestRateLimitLeavesOutWhatARetiredRegionForfeited`, in `internal/quota/broker`, is expected to fail. Its control passes.
