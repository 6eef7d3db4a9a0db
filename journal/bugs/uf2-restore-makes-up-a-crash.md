# UF2: after a restore, bills said that a gate had crashed though none did

**Fixed,** if the restored folder is from a keeper that saw the gates stop.

**Found by** an outside test of the fixes to bills, on real processes. It came with [the warning of a crash](bill-is-silent-about-a-crash.md).

**How it showed.** The runbook was followed: a backup, a clean stop of every node, and a restore with the keeper's own `usage` folder. The bill had all 50 calls, and warned of a crash in the backup's hour, in three restores of three.

**Cause.** The backup has the gates' starts as running, and their last claims were in the part of the log that was lost. Each next start answered for the one before, and a start that is answered for with no last claim was taken to have crashed.

**Fix.** A row that only the backup has is no evidence of a crash. The folder's list of gates says which starts were still running when the past was lost, and only those count.
That list also has [the real crashes since the backup](uf4-restore-forgets-a-crash.md). A keeper now saves it as it stops too, since gates may have stopped after its last turn.
The case that showed the bug then gave no warning, in two runs of two.

**Not chosen.** To leave out every row of another history would also hide a gate that crashed together with the keepers.

**Test.** `TestARestoreNeitherMakesUpACrashNorForgetsOne`, in `internal/keeper/archive`, failed first in three of its four endings. The fourth is that crash together with the keepers.

**Cost and limits.** A stop may write one more small file. The rest is by reading.
A gate that stops cleanly after the keepers are lost, or after the folder was copied, is still named, as is any gate that stops with no keeper in reach.
If the folder is put back only after the gates have started again, a gate that crashed with the keepers may not be named. Before, the backup's hour was named for it.
