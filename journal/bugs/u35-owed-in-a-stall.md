# U35: after most keepers' disks have stalled, bills can wait for counts that were never lost

**Fixed in format 9.** A claim now names the last part that its gate had made, and the store compares numbers and not dates (`isClaimAfter`). The test passes, and so do the two that guard against the fix that we took out. Dates still decide for dropped counts, which are lost anyway, and for the sums of a full backlog. The rest of this page describes format 8.

In [the ninth audit](../audits/audit-9.md), three keepers' disks stalled for 28 s. Every keeper then refused every whole bill for the seven minutes until the run ended, since it awaited "the counts of us-west/(other gates)".
No gate of that region had stopped, and no disk was lost. No bill was wrong.

**Found by** [the ninth audit](../audits/audit-9.md).

**The cause.** It came with [the fix for lost backlogs](u26-usage-left-open.md#a-gate-that-lost-a-long-backlog-left-its-bills-silently-short). A gate names a part that has waited for 13 s, and the keeper dates that by the log's time (`Archive.GateAsked`).
While most voters' disks stall, proofs go on but the log's time stands still, and one keeper's copy of it can be some 300 ms behind another's. So a part can be dated before a claim that its gate made earlier, at another keeper.
If the log then takes the part's name, that claim and the part, in that order, `keepLostBacklog` takes the part for lost. Only a write-off ends the row that it makes.

The test shows that chain. On real nodes, a build that logged those dates showed them in five runs of eight, and the whole chain in one of their 38 stalls.

**What to do.** Once the disks are well and the gates have reported, run `tollgate usage --all --write-off` for that day. If no gate lost its disk, that gives up nothing.

**A fix that we took out.** A keeper dated a part no earlier than 6 s before its own clock. The store drops a date that the log has not reached, so the keeper then named the part again, by the log's time, in a second command.
That ended the refusal. But a second reader showed two histories in which it made a bill short with no warning, and in which that bill is refused without it:

- The log's time is over 6 s behind a keeper's clock, or that clock is so far ahead. The keeper is lost between its two commands, and the gate with its disk. The log never hears of the part.
- A gate drops counts for want of room, and stops while its keeper's copy of the log is 10 s behind. Its last claim is dated by that copy, and so before the part, which is then not taken for lost.

One command with both dates might close the first. In the second, the store sees just what it sees in this bug: a claim that is dated a little after the log's time of the ask. A sound fix needs claims to say which parts they answer for, which changes the log's commands.
To note no parts during a stall would also make bills short. A short bill is worse than one that waits, so the refusal stays.

**Tests.** `TestBillsWaitForNothingAfterAStallInWhichNoPartWasLost` is expected to fail. It passes if the two keepers' times agree.
A second reader ran it 300 times under the race detector, on 1, 4 and 32 processors, and it always failed as expected.
`TestOneCommandNotesAnOwedPartHoweverFarTheLogIsBehindTheClock` and `TestABillWaitsForAGateThatDropsCountsAndStopsWhileTheLogIsBehind` are the two histories. They failed with that fix, and guard against another like it.
The same reading found [U37](u37-dropped-counts.md).
