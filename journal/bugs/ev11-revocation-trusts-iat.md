# EV11: a subject's revocation trusts the provider's clock

Open.

**Found by** an outside test of everyday use.

**How it shows.** If the provider's clock is 10 s ahead, a token from 1 s before the revocation gets 200 after it. If it dates `iat` five minutes back, as Entra does, a user who signs in again gets `key_revoked` for that long.

**Cause.** `IssuedThrough` and `WasIssuedBy`, in policy/jwt/revocation.go, take `iat` for our own time.

**Why no default can fix it.** Take a revocation at noon. A token with an `iat` of 12:00:09 was issued before it if the provider is 10 s ahead, and after it if the provider is right. The token and the policy are the same in both cases, and the answers must differ.
The same goes for a token that is dated back. So a fix needs to be told the provider's offset. The `Date` of a key set would give it only for fetched keys with no cache between, and says nothing of dating back.
We did not build a setting. The manual says to revoke again.

**Test.** `TestASubjectsRevocationRefusesJustItsEarlierTokens`, expected to fail. If the fix is a setting, the test must set it.
