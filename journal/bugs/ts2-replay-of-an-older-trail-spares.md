# TS2: revoked JWTs worked again when a trail of format 9 was replayed in format 10

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** After a restore and `upgrade finish`, `replay` exited with 0, and revoked JWTs worked at another issuer with the same `iss`.

**Cause.** [TN4's fix](tn4-replay-spares-by-the-backup.md) knows a replayed revocation by its `iss`, which older records lack. A token that may only revoke is not told the format, and so never sent one either.

**Fix.** `replay` takes a missing `iss` from the present issuer. If it is not told the format, it tries a revocation with its `iss`, and leaves that out only if it is refused.

**Test.** `TestARevocationFromAnOlderTrailNamesItsIss` failed before.

**Cost.** Such a token's replay makes one more edit.
