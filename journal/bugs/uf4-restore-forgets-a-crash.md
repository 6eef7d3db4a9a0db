# UF4: a restore forgot a real crash, so a short bill gave no warning

**Fixed from format 9.** Format 8 has no row in which to keep the hour.

**Found by** an outside test of the fixes to bills, on real processes.

**How it showed.** A gate was killed under load after a backup. The bill had 868 of 910 calls, and named that hour. After the runbook's restore it had the same 868, and named only [the backup's hour](uf2-restore-makes-up-a-crash.md), which was whole.

**Cause.** The hours of crashes were only in the log's state, which a restore takes back. The counts are in the `usage` folder, which outlasts it.

**Fix.** Each keeper's list of gates, which is in that folder, has the hours too. A keeper that finds a list from a lost past gives them to the log with its gates, and gives no bill until then.

On real processes, a backup was taken with the gates stopped, so that no false warning could stand in for the true one. A gate was then started and killed under load, and the backup restored.
Before the fix the bill had 331 of 386 calls and no warning. After it, the bill had 313 of 390 and named the hour.

**Test.** `TestARestoreNeitherMakesUpACrashNorForgetsOne`, in `internal/keeper/archive`, failed first. Its crashes are five hours from both the backup and the restore.

**Cost.** The list has a new field, which older releases ignore, with three bytes for each hour that had a crash. Each turn reads the rows of those days.
