# BU8: a lower cost let a bucket pass its bound

**Fixed.** A bucket of 100 a second and a burst of 200 had its cost edited from 200 to 10. About 500 units then passed in half a second, where 445 may.

**Found by** an outside test of bursts.

**The cause.** A bucket whose call costs nearly its burst holds four seconds' refill more, and each call pays a margin for that. After the edit, cheap calls spent those units. A lowered burst takes hold only at the next second, but the operator had lowered none.

**The fix.** When a cost falls from one with a margin, all units shrink with the burst at once. From format 10 the toll says so, which also covers units on their way between gates. Before that each gate shrinks its own.

**The test.** `TestALowerCostDoesNotSpendABucketsMargin` failed first, at 494 of 400. Its first versions passed without the fix, because no gate spends more than the burst in a second, and the units lay at one gate. On real processes at most 250 units passed.

**The cost.** Just after such an edit, a full bucket passed 160 to 250 units of its 200.
