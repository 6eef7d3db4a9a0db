# TD6: a clean stop shut a lowered window of 10 s in every region

**Found by** an outside test of the [fences](../superseded/fences.md), which had caused it.

**How it showed.** A gate stopped as 1,000 was lowered to 900. Another region refused 56 of 90 calls.

**Cause.** A hand-over drops such a window's debts, and nobody pledged for them, so the fence stayed closed. So did any window's while a deposit waited.

**Fix.** The gatherer pledges for the stopped gate as for a missing one. It now answers last, since other debtors are paid from its pledge.

**Test.** `TestACleanStopDoesNotShutALoweredWindow` failed before. On real processes none of the 90 calls is refused.

**Cost.** That window loses the stopped gate's part of the lowering, or the whole lowering while a deposit waits.

**What is left.** A shadow's debt has no bound to pledge. So a window of 10 s or less stays closed if it is enforced, and a gate stops before all have answered.
