# OP6c: undoing a voiding gives the key to the tenant that lied

**Fixed.** In format 10, [the log revokes the key again](ca11-false-proof-lifts-a-revocation.md).

**Found by** an outside test of the operator's tools.

**How it shows.** A tenant claimed another's key and revoked it. An operator voided that, and then undid the voiding. The key was allowed, as the first tenant.

**Cause.** `Reverse` puts the key back, but not the revocation that the voiding deleted.

**Fix.** Older formats forget whose revocation was voided, so a keeper refuses to void one until `upgrade finish`.

**Test.** `TestUndoingAVoidingDoesNotGiveTheKeyToTheTenantThatLied`, in internal/keeper.

**Cost.** A spoilt key stays dead during an upgrade. A voiding that a keeper of 0.2.0 took can still be undone in this way.

**The test of what is open.** `TestAVoidingFromBeforeFormat10GivesNoKeyBackToItsRevoker`, in `internal/keeper/store`, is expected to fail.
