# TD3: putting a limit again emptied subjects' buckets after a crash

**Fixed. It came with [HP2's fix](hp2-raise-backdated-in-a-cut.md), and was never released.** A limit was put unchanged every 8 s. Half a minute after a crash, a new subject got 48 of 300.

**Found by** an outside test of the fixes.

**The cause.** Each put counted as an edit, so no terms lasted long enough for an old, low rate to be forgotten.

**The fix.** A put that keeps the rate, the burst and the slot records nothing.

**The test.** `TestPuttingALimitAgainChangesNothingAfterACrash` failed first.

**The cost.** None.
