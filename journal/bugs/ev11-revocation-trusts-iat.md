# EV11: a subject's revocation trusts the provider's clock

Open.

**Found by** an outside test of everyday use.

**How it shows.** If the provider's clock is 10 s ahead, a token from 1 s before the revocation gets 200 after it. If it dates `iat` five minutes back, as Entra does, a user who signs in again gets `key_revoked` for that long.

**Cause.** `IssuedThrough` and `WasIssuedBy`, in policy/jwt/revocation.go, take `iat` for our own time.

**Suggested fix, untried.** Give an issuer an offset, and measure its clock by the `Date` of its key set.

**Test.** `TestASubjectsRevocationRefusesJustItsEarlierTokens`, expected to fail. If the fix is a setting, the test must set it.
