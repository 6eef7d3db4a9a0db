# C27: before format 8, a lost disk could leave the hours with calls that the day lacked

**Gone with formats 6 and 7, in which nodes no longer run.** The twin files below were never released, and are deleted. Counts that such a gate left on its disk are acknowledged only once the log names both of their files (`archive/oldreports.go`).

In [the eighth audit](../audits/audit-8.md), every node ran in format 7. A keeper took two gates' reports, and its disk was rolled back a second later.
From then on every keeper's bill by the hour had 42 of those calls, and its bill by the day or the month had 3. None said that it was partial.

**Found by** [the eighth audit](../audits/audit-8.md).

**The cause,** by reading. In format 7 a report is bound to the keeper that took it, so the last 45 s can be lost with its disk. The hour and the day were unrelated files, and the others had copied only the first.

**The fix.** A keeper now saves each hour's sheet twice, as the hour's and as one of the day's (`twins.go`). These twins have the same id, version and contents. A keeper that copies either writes both, and so does a start that finds only one.
That makes a file with the writer's own id, version and counts, so no call counts twice if the lost disk returns, or if several keepers do it. Nothing is refused.

A twin has its hour in 8 bytes between its header and its first shard. No other file has anything there, so none is taken for a twin. bea300c skips those bytes, and copies them with the rest. No message changes.

**What we did not choose.** To copy the day first only turns the gap round. A bill for a day could add up its hours, but those are kept for two days, so that bill would later fall.

**Tests.** `TestBeforeFormat8TheHoursAddUpToTheDayAfterADiskIsLost`, `TestBeforeFormat8TheHoursAddUpToTheDayWhicheverFilesOutlastADisk` and `TestAKeeperThatCopiesOneTwinHasBoth` failed before. `TestAnOlderBuildsSheetsGetNoTwins` guards against counting twice.
`TestALostFileRefusesItsBillsUntilItReturnsOrIsWrittenOff` deleted a day's file that its twin now restores. It sends its call as a part instead, whose files have no twins, and checks the same.

We repeated the audit's run, from the real bea300c. A rolled-back disk again lost calls, 32 of them, and the hours added up to the day. No call was counted twice.
bea300c's own code read the right bills by hour, day and month from a folder of twins.

**The cost.** A day that passes before `upgrade finish` has a file for each hour and keeper, and so up to 24 times the files and bytes, for as long as it is kept. A bill for that day reads them all.
With 120,000 tenants that all call in five regions in every hour, we reckon 300 MB for that day in place of 12 MB. On a busy machine, the export of a month of such days took 57 s in place of 3 s, and one tenant's 30 days took 4.7 s in place of 0.2 s. Sheets of format 8 are as they were.

**What is left.** The last 45 s can still be lost with a disk until the finish, but from hours and days alike. The files that a keeper of the older release writes have no twins, and can disagree as they do in that release. Nothing mends a day that is already short.

**A second reader** found no call counted twice, and no bill that fell. In 400 random histories, two folders crashed amid saves, copied some of each other's files, and had old files and records mixed in. Their hours always added up to their days.
A real cluster went from bea300c to this build, partly back, and on to format 8 with 6,720 files that stood for eight weeks of twins. Its bills came to the exact counts at each step, and after a wiped disk. They were whole within 16 s of the finish.
`TestAReportThatTwoBuildsHaveFiledCountsOnce` and `TestADaysFileDoesNotBringBackAnHourThatHasExpired` come from that reading.

The second reader also repeated the audit's run. It lost 67 calls, each made in the region of a keeper whose disk was rolled back, within about 10 s of that. Every other check of bills and last uses held.
Its forbidden calls (D43) were `CONNECT`s while gates of bea300c ran, and the errors that named a keeper (D64) came from keepers of bea300c. The other checks that failed were of limits, of waits and of clients with no version token. They are of the kinds that the audit saw before this fix, and we did not trace each.
