# A bill did not say that a gate had crashed

**Fixed.** The bill names the hour. The calls stay lost.

**Found by** a review of the known issues.

**How it showed.** A gate was killed with up to 15 s of calls unreported. The keepers knew, and the bill succeeded in silence.

**Cause.** Only the start's row told of the crash. No bill looked at that once the start was over, and it was soon deleted.

**Fix.** A row for each day keeps the hours in which a start ended with no last claim. `ListUsage` gives them as `crashHours`, and `tollgate usage` warns of each.
It still exits with 0. The manual promises that a killed gate needs no write-off, and status 3 would stop every billing job for a month in which one gate was killed.

**Test.** `TestABillNamesTheHourOfACrash`.

**Cost and limits.** Each day with a crash keeps a small row. A gate that stopped with no keeper in reach may be named too, though it lost nothing.
In format 8 the warning ends when the start's row goes. A bill does not name what an admin has written off: the audit trail does.
