# MO3: a retired region is dealt its part of a raise

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A region dies and is retired, and a tenant then moves from 100 a month to 1,000. It got 750, or 113 if its home had been there, and then `share_empty` for the rest of the month.

**The cause.** `long.Record.Divide` deals a raise by the open window's weights. The log never takes that part back while the region's abandoned spenders are listed.

**The suggested fix, untried.** Let `moveToReserve` take what an abandoned region has beyond its `Exposure`, since no gate can have had those units.

**The test.** `TestARetiredRegionIsDealtNoneOfARaise`, in `internal/quota/broker`, is expected to fail. Its control passes.
