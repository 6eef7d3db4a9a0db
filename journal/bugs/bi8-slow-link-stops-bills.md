# BI8: a slow link stops every bill

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** A gate on a link of 256 KiB a second had 1.2 MB of counts. It stayed ready, and after 127 s no keeper had them.

**Cause.** `deliverTo` gives a keeper 5 s in all, and a report is taken whole or not at all. So each try starts from nothing. `offerTime` and `lastRoundTime` have the same fault.

**Fix.** Each report earns 5 s, and the time that it needs at 16 KiB a second (`reporter/visit.go`). A dead link still fails within seconds, by its pings. The gate goes on saving its counts while it waits, or a crash in a long report could lose more than 15 s.

**What is left.** `offerTime` is as it was. By reading, a keeper whose drafts cannot spread refuses reports, and its gates now get them to another. A stop still takes 4 s at most, and leaves the rest on the disk.

**Cost.** A keeper that answers pings but no report holds a gate up for 64 s more for each MiB.

**Test.** `TestCountsArriveOverASlowLink`, in internal/gate/reporter.
