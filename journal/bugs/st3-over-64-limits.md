# ST3: a call that is charged to over 64 limits is refused

**Fixed.**

**Found by** an outside test of large sizes, on real processes.

**How it shows.** With 65 unused daily limits, 10 of 20 calls got 503 `quota_unavailable`. With 256, all did.

**The cause.** A bill names one lacking account, so each round fetches units for one limit. `awaitUnits` (`gate/charge.go`) gives up after 64 rounds.

**The fix.** A bill lists all that it lacks. One round asks for all the long windows, and the next for all the short ones.

**The test.** `TestACallThatIsChargedToManyLimitsPasses`.

**The cost.** A call that waits for units makes one more allocation.
