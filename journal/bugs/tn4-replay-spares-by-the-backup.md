# TN4: a replayed revocation spared keys that the first had reached

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** After a restore, `replay` exited with 0, and revoked JWTs worked at another issuer with the same `iss`.

**Cause.** [EV19's fix](ev19-revocation-crosses-issuers.md) works out whom to spare from the present issuers, and those were the backup's.

**Fix.** A revocation that names its `iss`, as a replayed one does, spares nobody. So after a replay it can refuse another provider's subject.

**Test.** `TestAReplayedRevocationSparesNobody`.
