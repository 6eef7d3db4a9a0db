# TO1: `replay` stopped at the bound on unknown ids

**Fixed.** Over 250,000 keys had been made and revoked since the backup. `replay` failed each time, and left older revoked keys, a suspended tenant and a revoked token working.

**Found by** an outside test of the operator's tools.

**The cause.** It sent all revocations first, in order of id, so real keys were mixed with ids that the restore had forgotten.

**The fix.** Real keys go first, and forgotten ids after everything but admin tokens. At the bound it says how many are left, and exits with 3.

**The test.** `TestIDsThatTheRestoreHasForgottenHoldUpNoKey` failed first.

**The cost.** Every revoked id is looked up first.
