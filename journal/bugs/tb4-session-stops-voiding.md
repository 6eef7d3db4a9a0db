# TB4: the true owner's session made a lying tenant's revocation final

**Found by** an outside test of the fixes. A tenant claimed an id with a false proof, the key's holder started a session, and the tenant revoked the id. An operator's true `sha256` then left the key revoked.

**Cause.** The fix of CA11 took a session for proof that the revoker had the key. It shows only that somebody has.

**Fix.** The keeper ends the key's sessions, and then saves the edit that voids the revocation. It ends them as a gate does, so this holds in every format.

**Test.** `TestASessionNeitherStopsAVoidingNorSurvivesIt`.

**Cost.** A session no longer protects a key from an admin who lies, so what is open of CA11 now covers such keys too. An admin can make keys anyway, and a tenant must not be able to spoil another's.
