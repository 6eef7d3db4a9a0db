# U37: a gate that drops counts and then stops can leave a bill short

**Fixed in format 9.** We found it in tests while reading [U35](u35-owed-in-a-stall.md), and have not seen it on real nodes.
A gate drops counts only when its backlog has 64 MB and a million more rows are waiting. Its asks then name a part that was never made, so that bills wait for a write-off.

**Found by** a second reader of U35.

**In a stall.** The store takes that part for lost when a claim is dated after it. While the log's time stands still, the two have the same date. So a gate that first dropped counts in a stall, and stopped in it, ended the wait with its last claim.
A gate now does not call a claim its last while it names dropped counts. It stops naming them once its backlog has room again, as before. No format changes.
`TestAGateThatHasDroppedCountsDoesNotEndTheWaitForThemWhenItStops` failed before. `TestABillWaitsForAGateThatDropsCountsAndStopsWhileTheLogStandsStill` shows that bills then wait, through a later start, until a write-off.

**Cost.** Bills wait for such a gate until it is written off. Its stop does not hurry its keeper's next turn, so its parts may wait there and on its disk for that turn.

## In a cut

**How it showed.** A gate dropped counts while no keeper in touch heard it, and started again. The bill for that time then succeeded without them.
The same happened if a gate's backlog was entered, and its last claim with it, before any keeper had noted the mark in its asks.

**Cause.** A keeper that is out of touch notes no part, and the gate kept the mark only in memory. The new start answered for the old, and nothing said that counts were dropped.
No receipt says that the log has heard an ask, so the gate could not know how long to keep the mark.

**Fix.** For each hour of which it drops counts, a gate makes a real part, with no rows and with `dropped` set (`backlog.keepDrops`). The command that enters it also adds a row for that hour, which only a write-off ends (`addDropped`).
The rest follows from what holds for every part:

- The part stays on the gate's disk until the log has it, and no claim of that start or a later one takes effect before then. So the wait for the gate cannot end before the wait for the drop begins.
- The store takes no part twice, so an old disk cannot undo a write-off.
- A gate that drops nothing makes no such part, so its reports and its files are as before. Asks still name the mark, which covers a gate that loses its disk after a keeper has noted that.

The part has the hour in which the calls would have been billed. If the log has not reached that hour, its row holds up every later period too.
We first tried a file of its own for the mark, with a new meaning for marks of 2^63 and above. A part needs neither, and its receipt exists already.

**Tests.** These join a real gate to a real archive and store, and failed without the fix:
`TestABillWaitsForDroppedCountsThatOnlyAGatesNextStartTellsOf`, which goes on through a write-off and a start from an old disk, `TestABillWaitsForDroppedCountsThatNoAskHasNamed` and `TestAGateMakesNoClaimBeforeItsDropsAreParts`.
The other tests in `gate/dropped_test.go` and `archive/dropped_test.go` cover a long outage, the hours that wait, a log that is behind, the bound on rows and a restore.

**Cost.** Format 8's parts have one more field. No receipt, command or row changes, nor does the store, and nothing is sent or written before format 8.
A gate syncs one more small file in each round in which it drops counts. One row covers all the hours from the first to the last that a command names, and rows beyond 16 are folded together.
So an hour between two drops may wait too, and a write-off of any of a row's time ends all of it, as for a gate's row.

## The last three cases

The part was first built as if format 8 could still change, but a keeper of that format enters it as an empty one. So a gate keeps it in a folder of its own, and sends it once the format is raised. Until then only asks tell of a drop.

- **The gate's disk does not keep the part.** A later start [no longer answers](bills-after-a-gate-ends.md) for one that could not save its parts. A keeper that is out of touch also notes the mark now, since no date can make dropped counts less lost.
- **Formats 6 and 7** no longer run.
- **The second write-off.** The part names its start, and the log lists the last 128 write-offs. A drop in an hour that was given up for that start makes no row.
