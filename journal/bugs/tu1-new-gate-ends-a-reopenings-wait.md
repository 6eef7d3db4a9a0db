# TU1: a new gate ended the wait for other gates' counts after a restore

**Fixed.**

**Found by** an outside test of [TN1's fix](tn1-restart-ends-a-reopenings-wait.md), on real processes.

**How it showed.** After a restore and a reopening, a gate with an empty folder started before the region's second was back. 21 of 40 spent subjects got their day again.

**Cause.** The wait counted listed gates, and then 3 s, whether or not their counts had come.

**Fix.** A shard names the gates whose counts of the ended epoch it has, and those names travel with its rows. The wait ends when there are as many as the region had.

**Tests.** `TestNewGatesDoNotEndAReopeningsWait` failed first. Our first version kept the names through a second restore, which `TestASecondRestoreWaitsForEveryGateAgain` guards against.

**Cost.** If one gate returns without its counts, subjects wait the whole five minutes. A disk that is read twice, around a crash, counts twice.
