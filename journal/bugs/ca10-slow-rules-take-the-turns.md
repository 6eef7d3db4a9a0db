# CA10: one tenant's slow rules get another's calls refused

Open.

**Found by** an outside test of callers.

**How it shows.** On two cores, one tenant's 70 calls a second got 80% of another's 500 refused with 503. The victim had 1,000 simple rules with no index.

**Cause.** `costlyTurns.take`, in gate/costly.go, gives turns by the call. One of 14 ms alternates with one of well under 1 ms.

**Suggested fix, untried.** Share the turns by the time that is spent.

**Test.** `TestCostlyCallsShareTheirCoreByTime`, expected to fail.
