# TA6: a subject's shadow bucket loses counts across clean stops

**Fixed from format 10.** As in [HP5](hp5-shadow-in-doubt.md), with a burst of 100. Once enforced, the bucket passed 50 calls that the shadow had already spent.

**Found by** an outside test of the fixes.

**The cause, as the code then was.** A gate keeps the higher of two debts. HP5's tables are only for windows.

**The fix.** That of [HP1](hp1-call-in-a-pause-empties-a-bucket.md). A shadow keeps a tab too, though it refuses nothing.

**The test.** `TestWhatAShadowBucketCountsInDoubtIsAddedToWhatComesLater` failed first.

**The cost.** The two debts together can be above the burst, and all of that must refill. That no longer holds of [a debt that is only feared](tj7-a-shadow-owes-two-bursts.md).
