# LE4: after a restore, a reopening gives a subject its spent day again

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/subjects.md#when-something-fails) states.

**Fixed, wherever a gate still has the count.**

**Found by** an outside test that followed up earlier leads, on real processes.

**How it showed.** A subject had spent all 20 of its day, 110 s before the backup. After the restore and `limit reopen --all` it got 20 more. The same limit without `per` gave none.

**The cause, as the code then was.** A backup has no counts of subjects, and a gate drops those on its disk in a new epoch. `subject.Counter.fearedDebt` takes a reopened window for unspent.

**The fix.** The rows of open long windows outlive an epoch, in memory and on a disk, and go to whichever gate counts next (`internal/subject/epochs.go`). From format 10 they add to what is spent after the reopening, and before that the higher count is kept.

We did not leave such windows closed until `--from-zero`. The runbook's plain reopening must open them, and `--from-zero` also forgets what the tenant's other limits had spent.

**The test.** `TestAReopeningDoesNotGiveASubjectItsSpentDayAgain` failed first. `TestCountsOutliveEpochsAtAnyGate` has two restores and several gates.

**A first gate with no counts.** A gate that hands its counts to another as it stops leaves none on its disk. If it started first, it knew of nobody to wait for, and every subject got its day again.
Now a shard of which no gate of the ended epoch has told waits, for five minutes from its region's first listing (`awaitsFirstWord`). That holds in every format, and only for limits that are older than the epoch.
A gate that stops during this wait leaves no number of gates, so a second restore waits again. Gates that share a name were also counted as one, and are now told apart by their addresses.
`TestAFirstGateWithNoCountsWaitsForThoseThatHaveThem`, `TestAGateWithNoCountsWaitsThroughRestartsAndRestores` and `TestAReopeningWaitsForGatesThatShareAName` failed first.

We did not take the number of gates from the backup's roster, since the region may have grown since. The cost is five minutes of 503 on those limits where no gate has counts, or only counts that 0.2.0 saved.
That includes a region that opens later in the same window.

**What cannot be fixed.** A backup has no counts of subjects. If the gate has crashed or lost its folder too, nothing records them, and the reopening grants its subjects their whole limits.
Take two clusters that differ only in which of two subjects spent its day at that gate. After the restore every node holds the same in both. So a reopening either opens both subjects, or neither and is none.
An operator who wants neither leaves the limit closed. A gate that is only late [is waited for](tj3-reopened-before-a-gate-is-back.md), for five minutes.
`TestAReopeningGivesNothingAgainThoughAGateNeverReturns` is expected to fail.
