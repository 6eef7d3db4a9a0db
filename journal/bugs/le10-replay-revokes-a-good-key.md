# LE10: `replay` revokes a key whose revocation was voided

**Open.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** A tenant revoked another's key under a false claim, and an operator voided that. After a restore, `replay` revoked the key for ever.

**Cause.** `replay` repeats every revocation in the trail as an operator's, which is final.

**Suggested fix, untried.** Record a voiding in the trail, and have `replay` drop that revocation.

**Test.** A part of `TestARestoreAndAReplayLeaveCredentialsAsTheyWere`, in cmd/tollgate, is expected to fail.
