# CO2: a saved edit that names a home is called rejected

**Fixed.**

**Found by** an outside test of the log.

**How it shows.** An edit was sent again with its id, to a keeper that was cut off before the home's region was put. The command said that nothing had changed. So did the repeat of a large edit whose home had since been retired.

**Cause.** `vetHomes` goes by its own keeper's state, with no proof and no look at the receipts.

**Fix.** `vetOnProvenState` lets a check of the state refuse an edit only after a proof, and never refuses a repeat. The check of tightenings during an upgrade had half of the same mistake, and goes through it too.

**Test.** `TestAKeeperThatIsCutOffDoesNotRejectAHomeThatItHasNotHeardOf` and `TestALargeEditThatIsRepeatedGetsItsFirstAnswerThoughItsHomeIsGone`, in internal/keeper, failed before.

**Cost.** A misspelt home is refused one round trip later.
