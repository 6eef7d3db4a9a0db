# TN6: `replay` missed a withdrawn key whose name had not changed

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** With no `kid`, or a reused one, it exited with 0 while the withdrawn key worked.

**Cause.** [TI2's fix](ti2-restore-revives-a-signing-key.md) compared only names.

**Fix.** It also names any issuer whose keys had been fetched anew since the backup, and cannot be fetched now. It can still miss one whose first fetch has yet to fail.

**Test.** `TestARestoredSigningKeyThatWasWithdrawnIsNoticed`.
