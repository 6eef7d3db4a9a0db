# CA11: an admin's made-up `sha256` lifted an honest tenant's revocation

**Fixed.**

**Found by** an outside test of [tokens that prove their keys](k14-claimed-id.md). An admin put a revoked id for another tenant with a false `sha256`, and put it back. The key and its old session were allowed in five regions.

**Cause.** `noteProof` takes any other second half for proof that the tenant lied, and no keeper can check either half.

**Fix.** A keeper ignores the proof if the same edit hands the key back, and [ends the key's sessions](tb4-session-stops-voiding.md) before it voids anything. From format 10 the log also remembers whose revocation it voided, and revokes the key again if any edit, undo or import returns it to that tenant.

**Tests.** `TestAFalseProofRevivesNoKeyOfItsRevoker`, and two more histories in `TestOnlyARevocationThatRestsOnAFalseClaimIsVoid`.

**Cost.** Voiding a revocation walks through all sessions, outside the log. Each edit or batch that puts keys reads the list of voided revocations, which is nearly always empty.

**For another tenant.** The log holds the same entries whether the tenant or the admin lied, so only a gate can tell. [A hash of the claimed half](tm2-claim-names-another-key.md) now joins the key's former ids, which every put, import, snapshot and copy on disk already keeps. A gate refuses a key whose hash bears the claim out.
Older formats forget the claim, so a voiding is refused until `upgrade finish`. `TestAFalseProofRevivesNoKeyForAnotherTenant`, in cmd/tollgate, asks a real gate.

That costs two more hashes for each call of a key that has former ids. A voiding that a keeper of 0.2.0 took is not checked.

**`key show` and `explain`** went by the id, so they called such a key live though gates refused it. A keeper now says `maybeRevoked` of a key that has a claim's mark. If the command was given the key itself, it then asks again with the whole SHA-256, and the keeper makes the gates' own test.
No other key's second half is sent. Given only an id, as in `key list`, nobody can tell, so a key whose revocation was rightly voided shows as `maybe-revoked` there too, for good. `TestKeyShowAndExplainSayWhatGatesDoWithAVoidedRevocation`, in cmd/tollgate, compares both with a real gate.
