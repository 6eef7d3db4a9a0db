# TI2: `replay` said nothing of a signing key that a restore brought back

**Fixed.**

**Found by** an outside test of upgrades and restores.

**How it showed.** With the provider out of reach, forged JWTs passed after the restore. `replay` exited with 0.

**Cause.** A fetch has a record with a summary and no change, and `replay` read only changes.

**Fix.** `replay` compares the issuer's keys with those of the trail's last fetch, names the issuer, and exits with 3. Names alone [were not enough](tn6-withdrawn-key-keeps-its-name.md).

**Test.** `TestARestoredSigningKeyThatWasWithdrawnIsNoticed`.
