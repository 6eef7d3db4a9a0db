# LE10: `replay` revokes a key whose revocation was voided

**Fixed for a trail that is listed after the voiding.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** A tenant revoked another's key under a false claim, and an operator voided that. After a restore, `replay` revoked the key for ever.

**Cause.** `replay` repeats every revocation in the trail as an operator's, which is final.

**Fix.** As the trail is listed, each record names its revocations that have been voided since (`voidedSince`), and `replay` drops those.

**Test.** A part of `TestARestoreAndAReplayLeaveCredentialsAsTheyWere`, in cmd/tollgate, failed before.

**Cost.** A read for each of a tenant's revocations that is listed. A copy of the record from before the voiding lacks the mark, so `replay` still revokes that key.

**The test of what is open.** `TestAnEarlyCopyOfAVoidedRevocationRevokesNoKey`, in `internal/cli/replay`, is expected to fail.
