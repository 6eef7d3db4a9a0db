# A crash forgave what a subject owed above a lowered burst

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, for a burst that is lowered in format 10.** Earlier formats did not record the old one.

**Found by** reading, during the work on [eras](../superseded/subjects-in-doubt.md#eras).

**How it showed.** A subject spent a burst of 500 that refills at one a second, and the burst was lowered to 10. It should have waited 490 s. Its gate crashed, and it got 10 calls within a minute.

**Cause.** A gate in doubt feared no more than the present burst.

**Fix.** It fears what could still be owed under any earlier burst (`rate.mostOwedAt`). The log forgets a burst once it has been refilled, so that a join of eras does not bring it back.

**Tests.** `TestACrashForgivesNothingAboveALoweredBurst` failed first. `TestABurstThatHasRefilledSinceItWasLoweredAddsNothingToACrash` bounds the cost.

**Cost.** Nobody knows which subjects owed. So a crash soon after a lowering, or soon before one, refuses all of them until the old burst could have refilled.
With a huge old burst or a very low new rate, that is long. To put the limit under a new name ends it.

**The test of what is open.** `TestACrashAfterALoweredBurstRefusesNoIdleSubjectForLong`, in `internal/subject`, shows that cost, and is expected to fail.
