# CA11: an admin's made-up `sha256` lifted an honest tenant's revocation

**Fixed for the tenant's own key and its sessions, and open for the rest.**

**Found by** an outside test of [tokens that prove their keys](k14-claimed-id.md). An admin put a revoked id for another tenant with a false `sha256`, and put it back. The key and its old session were allowed in five regions.

**Cause.** `noteProof` takes any other second half for proof that the tenant lied, and no keeper can check either half.

**Fix.** A keeper ignores the proof if the same edit hands the key back, and [ends the key's sessions](tb4-session-stops-voiding.md) before it voids anything. From format 10 the log also remembers whose revocation it voided, and revokes the key again if any edit, undo or import returns it to that tenant.

**Tests.** `TestAFalseProofRevivesNoKeyOfItsRevoker`, and two more histories in `TestOnlyARevocationThatRestsOnAFalseClaimIsVoid`.

**Cost.** Voiding a revocation walks through all sessions, outside the log. Each edit or batch that puts keys reads the list of voided revocations, which is nearly always empty.

**What is left.** An admin who lies can still make such a key work for another tenant. `TestAFalseProofRevivesNoKeyForAnotherTenant` shows that, and is expected to fail.
The log holds the same entries whether the tenant or the admin lied, so no rule of the keepers can tell. Never voiding would break the promise of `--prove-keys`. Only a gate sees the key, and it would have to compare the whole hash of these few keys. We did not build that.
