# RC2: `why` names no change for a JWT that was revoked twice

**Fixed.**

**Found by** two outside tests, of clients' records and of callers.

**How it showed.** It named the revocation until the same `jti` was revoked again. CA8 is the same bug.

**Cause.** `revokeJWT` overwrites the row's version, so `JWTRevokedAt` finds only one that is after the call.

**Fix.** In format 10 a repeat keeps the first version. Before that, keepers of both releases must write the same row.

**Test.** `TestAJWTsFirstRevocationIsStillFoundAfterASecond`, in internal/keeper/store.
