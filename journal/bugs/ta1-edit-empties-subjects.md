# TA1: an edit emptied every subject's bucket, long after a crash

**Fixed. It came with [HP2's fix](hp2-raise-backdated-in-a-cut.md), and was never released.** Twenty seconds after a crash, a raise left a subject that had never called 61 of its 300.

**Found by** an outside test of the fixes.

**The cause.** All the time from the crash to the edit was credited again, at the lowest rate that the limit had ever had.

**The fix.** Each edit also records a time from which an empty bucket would have filled. Rates before that no longer count.

**The test.** `TestEditsAfterACrashHasHealedCostNothing` failed first.

**The cost.** Before `upgrade finish`, a gate that starts after an edit does not know that time. After an earlier crash, its subjects' buckets can then be short until they have filled since the edit.
