# CO2: a saved edit that names a home is called rejected

**Open.**

**Found by** an outside test of the log.

**How it shows.** An edit was sent again with its id, to a keeper that was cut off before the home's region was put. The command said that nothing had changed. So did the repeat of a large edit whose home had since been retired.

**Cause.** `vetHomes` goes by its own keeper's state, with no proof and no look at the receipts.

**Suggested fix, untried.** Wait for a proof before refusing, and pass a repeat on, as `weighOnProvenState` does.

**Test.** `TestAKeeperThatIsCutOffDoesNotRejectAHomeThatItHasNotHeardOf` and `TestALargeEditThatIsRepeatedGetsItsFirstAnswerThoughItsHomeIsGone`, in internal/keeper, are expected to fail.
