# MO4: a gate of a retired region never hands over from its disk

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A region is cut off, its gates are stopped cleanly, and it is retired. Started again with their folders, they log that they hand over, and exit. The tenant got 117 of 1,000.

**The cause.** `ledger.heardGates` lists no new gate of a retired region. So the gate has no number, and never sends the hand-over on its disk.

**The suggested fix, untried.** Let a gate with no number find its region from the hand-over, vote, and send it.

**The test.** `TestAGateOfARetiredRegionHandsOverFromItsDisk`, in `internal/quota/broker`, is expected to fail. Its control passes.
