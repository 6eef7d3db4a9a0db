# TN1: a restart ends the wait for other gates' counts after a restore

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** After a restore and a reopening, a region's first gate was restarted before its second was back. 18 of 40 spent subjects got their day again.

**Cause.** The gate keeps that wait only in memory, and its file has the new epoch.

**Fix.** The wait is part of what a gate knows of a shard, so it goes with the rows to the disk and to the next gate (`internal/subject/neighbours.go`).

**Cost.** An heir waits too, even for a shard that its own disk had whole. Nothing else was tried.

**Test.** `TestAReopeningsWaitOutlastsARestart`, expected to fail.
