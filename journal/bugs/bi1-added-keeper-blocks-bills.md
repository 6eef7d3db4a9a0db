# BI1: an added keeper blocks every bill until it starts

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** After `member add`, every keeper refused every bill, even for months long past. A member that was killed held up no such bill.

**Cause.** `awaitedAt` waits for a silent keeper that has no row, whatever the period.

**Fix.** `member add` first gives the keeper a row, with the time of the latest turn, and no bill waits for a member with such a row that has never started. It holds in every format.

**Cost.** One more entry in the log for each `member add`.

**Test.** `TestAKeeperThatHasYetToStartHoldsUpNoOldBill`, in internal/keeper.
