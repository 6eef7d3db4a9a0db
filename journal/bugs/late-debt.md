# Late debt: a lowered long limit ended at 1,100 of 1,000

**Found by** [an audit of the edits to long limits](../audits/shadows-and-starts.md#a-debt-that-is-known-late), in simulation.

**How it showed.** The west had spent 600 and was cut off when the limit fell to 1,000. The north settled the lowering, spent 300, and was cut off too. When both returned, the east lent 200.

**Cause.** Once a debt is known, each region uses a part of its share, and trusts the others to have used no more. The north could have, in two ways.
It lent its whole share for the first 2 s, while the west had yet to answer. And it settled without saying what it had spent, if it knew of no debt yet.

**Fix.** A region that has not settled counts as having spent its old share from the edit on, with no grace. A region settles only once the log has all that it has spent.

**Test.** `TestALoweringHoldsAsARegionThatHadSettledReturns` was expected to fail, and passes. It now also plays an enforcement, and calls in the north before the edit.

**Cost.** After a deep lowering, calls get `share_empty` until all regions have settled. Each region writes one row for each edited window with calls that it had yet to report.
