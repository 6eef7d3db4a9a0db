# BI12: an old copy of `usage` blocks bills after a restore

**Open.**

**Found by** an outside test of bills.

**How it shows.** Bills that were whole were refused once an old copy of the folder was put back. They awaited a front that had stopped cleanly before the backup.

**Cause.** The copy has a list of the old history's gates. `recallGates` gives each a row, though the backup is later and knew that it had ended.

**Suggested fix, untried.** Pass over a list that is older than the backup. Remember which lists were recalled, or a second copy undoes a write-off.

**Test.** `TestAnOldCopyOfTheFolderHoldsUpNoBillAfterARestore`, in internal/keeper/archive, is expected to fail.
