# BI15: many restarts in one cut cost a write-off

**Open.**

**Found by** an outside test of bills.

**How it shows.** A gate was restarted 34 times in one outage, with its folder. Bills then waited, though no call was missing.

**Cause.** `answerFor` keeps the proofs of the latest 32 starts. It deletes the oldest, which is the only one that the log waits for.

**Suggested fix, untried.** Keep no proof of a start that never reached a keeper.

**Test.** `TestAStartThatBillsWaitForIsAnsweredForAfterManyRestartsInACut`, in internal/gate/reporter, is expected to fail.
