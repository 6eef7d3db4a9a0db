# BI15: many restarts in one cut cost a write-off

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** A gate was restarted 34 times in one outage, with its folder. Bills then waited, though no call was missing.

**Cause.** `answerFor` keeps the proofs of the latest 32 starts. It deletes the oldest, which is the only one that the log waits for.

**Fix.** A start marks itself until it has held a lease. When there are too many proofs, those of marked starts go first, but for the latest 16, which a keeper may have heard ask.

**What is left.** By reading, a write-off is still needed if the log heard a start that never got a lease, no keeper saw it end, and over 32 more followed it in one outage.

**Test.** `TestAStartThatBillsWaitForIsAnsweredForAfterManyRestartsInACut`, in internal/gate/reporter.
