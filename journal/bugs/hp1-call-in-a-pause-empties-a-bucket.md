# HP1: one call during a pause costs a subject its whole bucket

**Fixed from format 10.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** The counting gate is paused for 12 s, and the subject makes its only call. 14 s after the gate was back, the subject got 25 of a burst of 500.

**The cause, as the code then was.** `assess` raises the subject's debt to the feared one, and `pay` stores that. `takeRows` keeps the higher of two debts, so the true count never replaces it.

**The fix.** Charges made in doubt go on [a tab](../superseded/subjects-in-doubt.md), and no row holds fear. The tab is added to the true debt when that arrives.

**The test.** `TestACallDuringAPauseCostsABucketOneToken` failed first. `TestOnceEveryGateIsBackEachCountIsThatOfOneCounter` holds random stops and pauses to the rule.

**The cost.** A second table for each bucket that is in doubt. [A tab refills late](tab-refills-late.md).
