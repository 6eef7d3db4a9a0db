# CA10: one tenant's slow rules get another's calls refused

**Fixed,** in every format.

**Found by** an outside test of callers.

**How it showed.** On two cores, one tenant's 70 calls a second got 80% of another's 500 refused with 503. The victim had 1,000 simple rules with no index.

**Cause, as the code then stood.** `costlyTurns.take`, in gate/costly.go, gives turns by the call. One of 14 ms alternates with one of well under 1 ms.

**Fix.** The line that has spent least time goes next (`gate/turns.go`). New JWTs take their turns in the same way.

**Test.** `TestCostlyCallsShareTheirCoreByTime`.

**What is left.** Tenants are hashed to 256 lines, and two in one line still take turns by the call.
