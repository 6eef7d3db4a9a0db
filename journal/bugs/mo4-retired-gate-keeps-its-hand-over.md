# MO4: a gate of a retired region never hands over from its disk

**Fixed in format 10.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A region is cut off, its gates are stopped cleanly, and it is retired. Started again with their folders, they log that they hand over, and exit. The tenant got 117 of 1,000.

**The cause.** `ledger.heardGates` lists no new gate of a retired region. So the gate has no number, and never sends the hand-over on its disk.

**The fix.** A gate with no number finds its region from the hand-over, if its record is no older than that (`findRetiredRegion`). The log takes the vote of a gate that has the name of one of that region's open spenders.

**The test.** `TestAGateOfARetiredRegionHandsOverFromItsDisk`, in `internal/quota/broker`, failed first.
