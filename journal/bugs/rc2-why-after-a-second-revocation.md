# RC2: `why` names no change for a JWT that was revoked twice

**Open.**

**Found by** two outside tests, of clients' records and of callers.

**How it shows.** It named the revocation until the same `jti` was revoked again. CA8 is the same bug.

**Cause.** `revokeJWT` overwrites the row's version, so `JWTRevokedAt` finds only one that is after the call.

**Suggested fix, untried.** Keep the first version.

**Test.** `TestAJWTsFirstRevocationIsStillFoundAfterASecond`, in internal/keeper/store, is expected to fail.
