# ST2: one edit stalled every keeper

**Fixed, in every format.** An edit of under 200 KB deleted a large plan 20,000 times. Each keeper took 20 to 30 CPU-seconds, and a revocation waited up to 44 s.

**Found by** an outside test of extreme input.

**The cause.** `vetPlans` and `foreseeHomes` read the plan for each change, and the estimate booked it once.

**The fix.** Both read each plan once. The test below then showed the same of issuers: deleting one that lists 10,000 tenants read 12 MB, and was booked for 3 ms. `issuersCost` now books an issuer by what it holds.

**The test.** `TestASmallChangeOfALargeThingIsBookedForAllThatItReads` failed first for five kinds of change, and fails if a new kind has no case. `TestNoAcceptedEntryDoesFarMoreThanItsEstimate -search.tenants 20000` times such edits: 20,000 deletions took a keeper 31 ms. On real processes a revocation waited 0.2 s.

**The cost.** An edit of a few dozen of the largest issuers is now refused as too large, and must be sent in parts.
