# W15: a shadow limit missed the calls of a gate that the log never listed

**Fixed, in format 8.** A gate started while the log had no leader, allowed calls on a long shadow limit, and stopped before the log had listed it. Those calls were never counted, so the window had too much left
once the limit was enforced. The adversary's history 427476 found it, and it is older than format 8.

**Cause.** A gate hands over only under a spender's number, and this one never had any. Only a number let the log count a hand-over once, however often a disk is read.

**Fix** (`broker/unlisted.go`, `ledger/unlisted.go`). Such a gate tells the log itself, under its incarnation. It waits for that at a stop as for any hand-over, and otherwise leaves the marks on its disk.
Each region's row remembers the last 32 such gates, and the log takes no report that is as old as one that it has forgotten. So nothing is counted twice, which would give a false `limit_reached`.

**Tests.** `TestAShadowLimitCountsTheCallsOfAGateThatStopsBeforeTheLogListsIt` failed first. `broker/unlisted_test.go` gives one disk to three gates, and a disk that the log has forgotten to one.

**Cost.** A new kind of command, and two fields of a region's row. Such a gate may take up to 20 s to stop, as others do. If over 32 of them stop in one region before the log's time moves, the later ones are not counted.
A stolen gate key can forge these reports, as it could forge marks, and at the same pace.
