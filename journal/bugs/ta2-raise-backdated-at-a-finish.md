# TA2: a raise was backdated across `upgrade finish`

**Fixed.** After a crash, a subject's rate was raised in format 9, and again in format 10. It got 2,306 calls where 1,636 were due.

**Found by** an outside test of the fixes.

**The cause.** [HP2's first fix](hp2-raise-backdated-in-a-cut.md) took a bucket with no recorded rate for one that had never been edited.

**The fix.** An edit that recorded no rate counts as one from the lowest rate that a limit can have.

**The test.** `TestTheEndOfAnUpgradeBackdatesNoRaise` failed first.

**The cost.** None but HP2's.
