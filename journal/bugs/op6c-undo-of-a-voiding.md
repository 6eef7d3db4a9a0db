# OP6c: undoing a voiding gives the key to the tenant that lied

**Open until `upgrade finish`.** In format 10, [the log revokes the key again](ca11-false-proof-lifts-a-revocation.md).

**Found by** an outside test of the operator's tools.

**How it shows.** A tenant claimed another's key and revoked it. An operator voided that, and then undid the voiding. The key was allowed, as the first tenant.

**Cause.** `Reverse` puts the key back, but not the revocation that the voiding deleted.

**Suggested fix, untried.** Refuse that undo in formats before 10.

**Test.** `TestUndoingAVoidingDoesNotGiveTheKeyToTheTenantThatLied`, in internal/keeper, is expected to fail.
