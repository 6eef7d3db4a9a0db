# TO5: a healed gate is ready, and never gets units again

**Fixed.**

**Found by** an outside test of the operator's tools, on real processes.

**How it showed.** The cluster has had twelve names of regions. A cut-off region is retired, a new one opens, and the first name is used again while its gate still runs. That gate passes `/readyz`, and says `quota_unavailable` until it is restarted.

**The cause.** `regionOf` (`ledger/membership.go`) gives the new region [the first index that is free](thirteenth-region.md). `heardGates` then passes over the old gate, and nothing tells it.

**The fix.** A new region takes the free index that has the fewest open spenders, so one that stopped cleanly goes first.

If the only free index is that of a region whose gate still runs, that gate sees another region's gates under its index (`Deal.IsDisplaced`). It stops cleanly and starts afresh, in the same process and in every format.
We played that once with thirteen gates and a keeper in one process. The gate allowed calls 22 s after the cut was healed, and without the fix it had allowed none after 30 s.

**The test.** `TestAGateGetsUnitsAgainWhenItsRetiredRegionsNameIsReused`, in `internal/quota/broker`, failed first. `TestAHealedGateSeesThatItsRegionHasLostItsIndex` checks what the gate goes by.
