# TM3: a second `replay` ended sessions that were started after the first

**Fixed.**

**Found by** an outside test of the fixes to keys and restores.

**How it showed.** A backup of format 9 was restored and replayed, and the upgrade was finished. Another `replay` then ended every session.

**Cause.** Only format 10 could end the restored sessions, or record that it had.

**Fix.** In an older format the keeper ends them by name, as gates do, and then notes that in the audit trail. In any format it first looks for that note. So [LE2's fix](le2-replay-leaves-gaps.md) no longer waits for `upgrade finish`.

**Test.** `TestTheSessionsOfAnOlderBackupAreEndedOnlyOnce`, in internal/keeper, failed before.

**Cost.** Before format 10 it takes an entry for each 500 sessions. If that outlasts the command's timeout, `replay` exits with 3, and the next run goes on. If the trail drops the note, a later `replay` ends the sessions once more.
A `replay` of 0.2.0 ended none, so this release's first still does.
