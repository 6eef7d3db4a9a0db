# TA6: a subject's shadow bucket loses counts across clean stops

**Open.** As in [HP5](hp5-shadow-in-doubt.md), with a burst of 100. Once enforced, the bucket passed 50 calls that the shadow had already spent.

**Found by** an outside test of the fixes.

**The cause.** A gate keeps the higher of two debts. HP5's tables are only for windows.

**The fix.** None yet. The same tables would not do, since each would refill, and the bucket would then pass its bound. The two debts must be added once, when the doubt ends.

**The test.** `TestWhatAShadowBucketCountsInDoubtIsAddedToWhatComesLater` is expected to fail.

**The cost.** None yet.
