# TY7: after `replay` of an `undo`, `key rotate` passed on a grace period

**Fixed, and never released.**

**Found by** an outside test of [TS1's fix](ts1-replayed-grace-is-passed-on.md).

**How it showed.** A key was rotated and given a wrong expiry. That was undone after the backup. After a restore and `replay` the key was rotated again, and the new key expired with the first grace period.

**Cause.** The trail has the undo and not the rotation, so `replay` took the expiry for the key's own.

**Fix.** `replay` repeats such an expiry in an edit whose id names the version that was undone. The keeper follows that back as it does an undo.

**Test.** `replay-undo.txtar` failed before.

**Cost.** One more edit for each such undo.
