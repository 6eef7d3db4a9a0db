# A holder that hung held up `/metrics`

**Fixed.**

**Found by** reading, when [gates were hardened against each other](../decisions/hostile-peers.md). We know of nothing that hangs a holder today.

**How it showed.** While the holder's lock was kept, a scrape got no answer. Calls had had the same fault, but already gave up in time.

**Cause.** A scrape took that lock to read a few counters.

**Fix.** It waits for a second at most, and then reports the last figures that it read.

**Test.** `TestAHungHolderHoldsUpNoCallAndNoScrape`, in internal/gate/limiter.

**Cost.** Those counters stand still while the holder does.
