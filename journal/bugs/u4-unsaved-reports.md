# U4, U7: a keeper acknowledged reports that were only in its memory

**Fixed.** A report with a ticket is on the keeper's disk before its receipt is sent, or it is refused.

**Found by** the outside readers of bea300c (U4). U7 was already known, and who first found it was not recorded.

**How it showed.** A keeper with a full disk took 100 calls, stayed ready, and lost them at a clean stop (U4). A keeper that was killed between a receipt and its next save lost the report (U7).

**Cause.** The receipt followed the addition to a sheet in memory, and a failed save was only logged.

**Fix.** Each report is first written to a small synced file, with the sheets and versions that it makes (`archive/journal.go`). A start replays those, and so makes the same versions as the process would have.
A keeper refuses reports while its last save has failed, and so gates go elsewhere. Its lists say so too, and other keepers then count it as silent. A keeper that is no longer a member refuses reports as well.

**Tests.** `TestAKeeperThatCannotSaveAReportRefusesIt` and `TestAReportThatWasTakenOutlivesACrashAndCountsOnce`.

**Cost.** One synced write for each report. An older release ignores these files, so stop a keeper cleanly before you go back to one.

**A second reader** read the records' replay against old disks, repeated starts and failed saves, and found nothing.
