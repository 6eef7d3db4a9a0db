# U3, U5, U6, U8, P9, K11: counts that were lost or doubled between gates and keepers

**Fixed from format 8 on.** The log names the files of usage, and a gate keeps its counts until it does. This also completes the fixes of U7, U9 and U10.

**Found by** the outside readers of bea300c (U3, U5, U8, P9). U6 was already known from [the third audit](../audits/audit-3.md), and K11 from a finder who was not recorded.

**How it showed.** Counts were lost when a healthy keeper was replaced (U3), when a dropped report's keeper restarted (U6), and with one disk after a bill had shown them (U8). An hour outlived its day (P9).
A gate that was cut off lost everything in a crash (K11). A gate's folder under another name counted twice (U5).

**Cause.** A gate forgot a report that one keeper had, and could send it again only to that process. Nothing recorded which files ought to exist.

**Fix.** The package comment of `keeper/archive` has the whole. These are the points that took thought.

- A version of a sheet is a draft until the store names it, and only then gets its plain name. So a plain file always counts, and keepers copy and adopt such files as freely as before. That is how an upgrade, a restore and a folder that is put back keep their history.
- A sheet ends with the last part of each stream that it has, and adoption raises the store's numbers to those. Otherwise a gate that missed a receipt would be counted twice after a restore.
- After a refusal the writer goes back to the version that the store has. After an unknown outcome it never writes those sheets again, since either guess could be wrong.
- Gates say how far they have reported, and keepers record the gates that hold leases and say nothing. A bill waits for both. [A silent gate](usage-silent-gate.md) is waited for.
- Adoption waits until a majority of regions has the file. `tollgate usage --write-off` gives up a file or a node that will not return.

We did not put the counts themselves in the log, which would add a megabyte a second to it at full size, and 5 GB to every snapshot.

**Tests.** `internal/keeper/parts_test.go`, `internal/keeper/store/usage_test.go`, and `TestACrashLosesOnlyTheLastSecondsOfAGateThatIsCutOff`. P9's is `TestALostFileRefusesItsBillsUntilItReturnsOrIsWrittenOff`.
Both checkers now forgive only a gate's own last 15 s before its crash. They used to forgive every gate's last minute at any keeper's crash.

**Cost.** Format 8 has a command, three tables, a lane between keepers, and new fields on the lane of usage. The admin API has `WriteOffUsage`.
Each keeper adds an entry to the log every 4 to 30 s, even when idle, and an idle gate dials a keeper every 10 s. A gate syncs a small file for each part, and its stop waits for one entry.
No count is entered without a majority of regions. After a gate's crash, bills that cover it are refused until it starts again or is written off, unless [a keeper saw it die](u26-usage-left-open.md).
After a restore with no copy of the folder, the missing files must be written off.

**What is left.** A cluster still in format 7 has only the fixes that [the other pages](u4-unsaved-reports.md) describe. [Four more cases](u26-usage-left-open.md) were fixed later.

**A second reader** went through refusals and unknown outcomes, drafts across a vouch and a change of era, adoption and write-offs, and found no count lost or doubled there.
What was broken is in [the page on silent gates](usage-silent-gate.md) and in [that of faults found by reading](usage-found-by-reading.md).
K11 also came back once a gate's backlog was full, which takes about six minutes if 120,000 tenants call and no keeper can enter parts. Later counts added up only in memory.
Those sums now go to the disk too, as parts that are rewritten until there is room to send them (`TestACrashLosesOnlyTheLastSecondsOfAGateWhoseBacklogIsFull`). That costs a sync in each round for each megabyte of them.
