# W15: a shadow limit missed the calls of a gate that the log never listed

**Fixed in format 8, apart from one case that is open.** A gate started while the log had no leader, allowed calls on a long shadow limit, and stopped before the log had listed it. Those calls were never counted, so the window had too much left
once the limit was enforced. The adversary's history 427476 found it, and it is older than format 8.

**Cause.** A gate hands over only under a spender's number, and this one never had any. Only a number let the log count a hand-over once, however often a disk is read.

**Fix** (`broker/unlisted.go`, `ledger/unlisted.go`). Such a gate tells the log itself, under its name and incarnation. It waits for that at a stop as for any hand-over, and otherwise leaves the marks on its disk.
Each region's row remembers the last 32 such gates, and the log takes no report that is as old as one that it has forgotten. So nothing is counted twice, which would give a false `limit_reached`.

**Tests.** `TestAShadowLimitCountsTheCallsOfAGateThatStopsBeforeTheLogListsIt` failed first. `broker/unlisted_test.go` gives one disk to three gates, and a disk that the log has forgotten to one.

**Cost.** A new kind of command, and two fields of a region's row. Such a gate may take up to 20 s to stop, as others do, which is within the 60 s that the chart and the systemd unit allow.
A stolen gate key can forge these reports, as it could forge marks, and at the same pace.

**A second reader found three faults, which are fixed.** Each has a test in `unlisted_test.go` that failed first.

- Any gate could report for another's incarnation, and the true report was then taken for a repeat. The log now goes by the name that the link has proven too. So the marks on a disk count only for a gate of the same name, as other hand-overs do.
- 33 reports in one region, forged or not, shut out the older ones of every region. Each region now goes by its own list.
- A report that overtook the broker's own total hid that total from the log until the tenant's next call. The broker now says it again.

**Open.** A report is not counted if the log has first had 33 others from its region, of gates that stopped no earlier. That takes over 32 unlisted stops in one stall, a disk that returns long after, or a thief in that region.
A disk may be read again at any age, so the log must either remember every report or refuse those that it could not tell from a repeat. The list goes to every gate each second, so it has a bound, and a higher one would only move the case.
`TestItsOwnRegionsReportsDoNotCrowdOutAGateThatWasNeverListed` is expected to fail.
