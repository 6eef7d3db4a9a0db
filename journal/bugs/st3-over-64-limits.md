# ST3: a call that is charged to over 64 limits is refused

**Open.**

**Found by** an outside test of large sizes, on real processes.

**How it shows.** With 65 unused daily limits, 10 of 20 calls got 503 `quota_unavailable`. With 256, all did.

**The cause.** A bill names one lacking account, so each round fetches units for one limit. `awaitUnits` (`gate/charge.go`) gives up after 64 rounds.

**The suggested fix, untried.** Ask for all lacking accounts in one round, or count only the rounds that lack the same account again.

**The test.** `TestACallThatIsChargedToManyLimitsPasses`, in `internal/keeper`, is expected to fail. Its control passes.
