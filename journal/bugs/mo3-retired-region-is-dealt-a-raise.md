# MO3: a retired region is dealt its part of a raise

**Fixed in format 10.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A region dies and is retired, and a tenant then moves from 100 a month to 1,000. It got 750, or 113 if its home had been there, and then `share_empty` for the rest of the month.

**The cause.** `long.Record.Divide` deals a raise by the open window's weights. The log never takes that part back while the region's abandoned spenders are listed.

**The fix.** Before it fills a request, the log gives the reserve what an abandoned region has beyond what it has spent or has in doubt (`long.Writer.salvage`). It lifts that region's cap in the same row, or the doubt would shrink with the share.

A new adversary, `TestNoHistoryLeavesUnitsWithARetiredRegion`, retires a region for good amid calls and edits. It wants `limit_reached` in the end, with every unit spent or forfeited, and a `RateLimit` header that agrees.
It found that after a lowering the other regions held back more for an abandoned one than it had in doubt, and said `share_empty` for ever. `MostSpent` now goes by the doubt.

**The test.** `TestARetiredRegionIsDealtNoneOfARaise`, in `internal/quota/broker`, failed first.
