# BI8: a slow link stops every bill

**Open.**

**Found by** an outside test of bills.

**How it shows.** A gate on a link of 256 KiB a second had 1.2 MB of counts. It stayed ready, and after 127 s no keeper had them.

**Cause.** `deliverTo` gives a keeper 5 s in all, and a report is taken whole or not at all. So each try starts from nothing. `offerTime` and `lastRoundTime` have the same fault.

**Suggested fix, untried.** End a try only when no bytes move, or make parts and reports small.

**Test.** `TestCountsArriveOverASlowLink`, in internal/gate/reporter, is expected to fail.
