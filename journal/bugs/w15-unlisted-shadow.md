# W15: a shadow limit missed the calls of a gate that the log never listed

**Fixed in format 8.** A gate started while the log had no leader, allowed calls on a long shadow limit, and stopped before the log had listed it. Those calls were never counted, so the window had too much left
once the limit was enforced. The adversary's history 427476 found it, and it is older than format 8.

**Found by** the adversary, in its history 427476.

**Cause.** A gate hands over only under a spender's number, and this one never had any. Only a number let the log count a hand-over once, however often a disk is read.

**Fix** (`broker/unlisted.go`, `long/unlisted.go`). Such a gate tells the log itself, under its name and incarnation. It waits for that at a stop as for any hand-over, and otherwise leaves the marks on its disk.
The ledger has a row for each report until all of its windows are over, and a repeat counts for nothing after that. So nothing is counted twice, which would give a false `limit_reached`.

**Tests.** `TestAShadowLimitCountsTheCallsOfAGateThatStopsBeforeTheLogListsIt` failed first. `broker/unlisted_test.go` gives one disk to three gates, and an old disk to one.

**Cost.** A new kind of command, and a new kind of row, which gates are sent once. Such a gate may take up to 20 s to stop, as others do, which is within the 60 s that the chart and the systemd unit allow.
A stolen gate key can forge these reports, as it could forge marks, and at the same pace.

**A second reader found three faults, which are fixed.** Each has a test in `unlisted_test.go` that failed first.

- Any gate could report for another's incarnation, and the true report was then taken for a repeat. The log now goes by the name that the link has proven too. So the marks on a disk count only for a gate of the same name, as other hand-overs do.
- 33 reports in one region, forged or not, shut out the older ones of every region. Each region now has its own rows.
- A report that overtook the broker's own total hid that total from the log until the tenant's next call. The broker now says it again.

**The first fix remembered only a region's last 32 reports,** since they were in a row that goes to every gate each second, and it refused any that was as old as one that it had forgotten.
Now no report is forgotten to make room. Against a thief, a name may have 1,024 rows at once and a region 16,384. A report beyond that waits on its gate's disk until some have lapsed.
`TestItsOwnRegionsReportsDoNotCrowdOutAGateThatWasNeverListed` and `TestEveryGateThatStopsInOneStallIsCounted` failed first. `TestAThiefsReportsFillOnlyItsOwnRoom` and `TestAReportIsRememberedUntilItsWindowsAreOver` hold the bounds.

**A third reader** found no fault in the other three mends. Three in five of the package's histories now skip versions, as a recovery does, and none failed for that.

**A fourth reader** traced the rows through lapses, partial reports, reloads and new epochs, and found no report that is counted twice. That was by reading only.
