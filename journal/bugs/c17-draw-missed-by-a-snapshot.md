# C17: a gate that takes a snapshot loses the draws that it had not heard of

**Fixed, in format 8.** A snapshot now carries what the log has lately given each gate. That cause fits the record, but the record cannot prove that it was the cause there.

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** In run 35 of [the sixth audit](../audits/audit-6.md), only keepers and links failed, and keepers kept just 64 KiB of log. A window of 30 minutes was raised three times, and said `limit_reached` at 3,315 of 3,344.
The gate's own count was right, since its last `RateLimit` header said that 29 were left.

**The cause.** The log takes a draw out of the reserve, and tells the gate in that one entry's update. A gate whose keeper no longer has the entries that it lacks is sent a snapshot.
That said how much had been drawn, but not by whom. So the units were neither in the reserve nor at any gate. Every gate truly said that it was dry, and the window was called spent.

Deposits and frames that were delivered in the skipped entries were lost in the same way.

**What the record shows, and what it does not.** The second raise refilled the reserve. One region was cut off in one direction 1.6 s later, and both of its gates loaded a snapshot when the cut healed.
Those were the only snapshots that a running gate loaded in the whole run. The record has no entries of the log, so we did not see the draw itself.

**The fix.** The ledger already [kept a numbered record](q2-lost-frames.md) of each award and delivery, and a gate remembers the last number that it has had.
A snapshot now has those records, and the frames that have been delivered. The gate takes its own records after that number, and admits each frame once as it always does (`missedAmong` in `holder/deposits.go`).

The records must then last for as long as they are needed, and three things had dropped them early.

- A record went once it was 10 s old and its gate was listed, even for a moment by [an old list](c16-listed-after-its-farewell.md). The gate must now have been listed for 10 s on end.
- Those 10 s were of the log's time, which leaps after an outage. They are now counted in ticks.
- Other gates' draws could crowd it out. Gates that are out of the roster now have room of their own.

An award that a gate heard of between its hand-over and its receipts was lost too. A gate now refuses awards from the start of its hand-over, and the log gives them to another.

**Tests.** These failed before: `TestADrawOutlastsACutAfterWhichItsGateTakesASnapshot`, `TestSnapshotsAtRunningGatesCostNoUnit`, and the cases with snapshots and draws in `TestNoUnitIsLostToASnapshotAnOldListOrAStop`.
A record that is taken twice would overspend. So the adversary's `straggle` mixes snapshots, the feed, stops, restores and the reuse of an account's ID. It found no overspend.
A rerun of run 35 on real processes had no window that ended short, but no running gate took a snapshot in it.
So a second reader built keepers that keep only 3 s of the feed. One region stopped hearing for 16 s while its gate drew for 24 tenants, its keeper was wiped, and the gate then loaded a snapshot.
All 24 windows ended at exactly 1,500 of 1,500. Without `missedAmong`, 11 of them ended at 1,308 to 1,443.

**Costs.** A record has two more fields, and a snapshot has the last 10 s of them. Units are still lost if gates that are out of the roster have over 4,096 records, or 16 MB of them.

A second reader found no way to take an award twice. A gate refuses a snapshot that is behind its feed, and the records in a copy on the disk name an earlier incarnation.
With 120,000 limits, the records added 3 MB to a snapshot once every limit had been drawn on, and 2 MB after a region's restart. The rest of the ledger was about 6 MB, and no record was over 66 KB.

**The verifier did not see this loss, which is fixed.** `lab/verify` passed "same answer" on a build without the fix, with 11 short windows in the record. It took the crash of any node to excuse a short window.
A keeper holds no units of a window of under an hour. So such a window is now excused only if a gate was killed, or if half of the regions lost a keeper's disk. Four cases of `refusalTwins` failed before.

We cut a region off and wiped its keeper, on a build that drops a tenth of each draw. The old verifier passed that record, and the new one found 132 wrong answers in it.
It raised no alarm in `snapshots`, `disks`, `edges`, `leader`, `majority`, `both-keepers` or `upgrade`, nor in the two short runs of `mix` that CI makes.

**A second reader of that rule** raised no false alarm in five runs on crowded cores, with windows of 40 s and a minute. Two killed a region's keeper, and then every keeper, while gates were stopping, and three lost disks among cuts and pauses.
In CI the rule bears only on the last 10 s of each `mix`, after one keeper's disk is emptied. By reading, it would blame the cluster for units that were lost to `damage` of a stopped gate's disk while the keepers were down. No scenario does that.
