# TJ3: after a restore, subjects got their day again if their gate started late

**Fixed, for a gate that is back within five minutes.** The rest is [LE4's](le4-reopening-forgets-subjects.md).

**Found by** an outside test of LE4's fix, on real processes.

**How it showed.** Each region's second gate started 8 s after its first, after `limit reopen --all`. Of 40 subjects that had spent their day, 21 got it again.

**Cause.** The first gate counts every shard, and it waited only for its own disk. The restored log cannot say who else has one.

**Fix.** A disk says how many gates its region had. A shard that it does not know whole waits until as many are listed, and 3 s more (`internal/subject/neighbours.go`).
We first had the disk name them. `TestCountsOutliveEpochsAtAnyGate` then failed, since its gates return under new names.

**Test.** `TestAReopeningWaitsForGatesThatHaveYetToStart` failed first.

**Cost.** Those subjects get 503 meanwhile, for five minutes if a gate never returns. A gate with no counts [now waits too](le4-reopening-forgets-subjects.md). [TU1](tu1-new-gate-ends-a-reopenings-wait.md) has since replaced the count of listed gates.
