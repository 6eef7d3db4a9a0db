# TN1: a restart ends the wait for other gates' counts after a restore

**Open.**

**Found by** an outside test of the fixes.

**How it shows.** After a restore and a reopening, a region's first gate was restarted before its second was back. 18 of 40 spent subjects got their day again.

**Cause.** The gate keeps that wait only in memory, and its file has the new epoch.

**Suggested fix, untried.** Put the wait in the file and in hand-overs.

**Test.** `TestAReopeningsWaitOutlastsARestart`, expected to fail.
