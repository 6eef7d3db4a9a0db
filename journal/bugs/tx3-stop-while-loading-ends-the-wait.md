# TX3: a stop while a gate loaded its snapshot ended the wait

**Fixed, and never released.**

**Found by** an outside test of the operator's tools, aimed at [the wait after a restore](tj3-reopened-before-a-gate-is-back.md).

**How it showed.** After a restore, a gate was stopped cleanly as it started, and started again. Then 20 of 36 spent subjects got their day again.

**Cause.** The stop added parcels of no epoch to the file, and their clock of zero replaced the time until which others may have counted.

**Fix.** The shards of such a parcel are passed over.

**Test.** `TestAStopBeforeAGateHasAnEpochDoesNotEndTheWait` failed before. The tester's script passes on real processes.

**Cost.** None.
