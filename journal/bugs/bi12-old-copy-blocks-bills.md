# BI12: an old copy of `usage` blocks bills after a restore

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** Bills that were whole were refused once an old copy of the folder was put back. They awaited a front that had stopped cleanly before the backup.

**Cause.** The copy has a list of the old history's gates. `recallGates` gives each a row, though the backup is later and knew that it had ended.

**Fix.** The store remembers when it let go of each start, for as long as it keeps a day's counts. A list's row that is older than that is passed over. So a second copy does not undo a write-off either. It covers the starts that are let go in format 10.

**On the way.** We rejected two cheaper signs by reading. A list's index does not date it, since usage moves no index that gates see. And a start's entered parts do not show that the backup knew it, since adopted files enter them too.

**Cost.** One small row for each start, for 430 days.

**Test.** `TestAnOldCopyOfTheFolderHoldsUpNoBillAfterARestore`, in internal/keeper/archive.
