# BI1: an added keeper blocks every bill until it starts

**Open.**

**Found by** an outside test of bills.

**How it shows.** After `member add`, every keeper refused every bill, even for months long past. A member that was killed held up no such bill.

**Cause.** `awaitedAt` waits for a silent keeper that has no row, whatever the period.

**Suggested fix, untried.** Give a keeper a row when it is added.

**Test.** `TestAKeeperThatHasYetToStartHoldsUpNoOldBill`, in internal/keeper, is expected to fail.
