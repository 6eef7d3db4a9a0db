# C17: a gate that takes a snapshot loses the draws that it had not heard of

**Open, and no fix has been tried.** We found it too late to attack one. A test shows a cause that fits the record, but the record cannot prove that it was the cause there.

**How it showed.** In run 35 of [the sixth audit](audit-6.md), only keepers and links failed, and keepers kept just 64 KiB of log. A window of 30 minutes was raised three times, and said `limit_reached` at 3,315 of 3,344.
The gate's own count was right, since its last `RateLimit` header said that 29 were left.

**The cause.** The log takes a draw out of the reserve, and tells the gate in that one entry's update. A gate whose keeper no longer has the entries that it lacks is sent a snapshot.
That says how much has been drawn, but not by whom, and `Holder.Install` takes no awards from it. So the units are neither in the reserve nor at any gate. Every gate truly says that it is dry, and the window is called spent.

The ledger [keeps a record of each award](bug-q2-lost-frames.md), but uses it only if the gate stops. By reading, a deposit that is delivered in the entries which a snapshot skips is lost in the same way.
The limit holds, and the next window is whole. It should be rare with the default `log_retain_bytes` of 128 MiB.

**What the record shows, and what it does not.** The second raise refilled the reserve. One region was cut off in one direction 1.6 s later, and both of its gates loaded a snapshot when the cut healed.
Those were the only snapshots that a running gate loaded in the whole run. The record has no entries of the log, so we did not see the draw itself.

**Test.** `TestADrawOutlastsACutAfterWhichItsGateTakesASnapshot` is an expected failure, and ends at 1,050 of 1,200.
`TestADrawOutlastsACutAfterWhichItsGateFollowsTheFeed` is the same story without the snapshot, and passes.

**A design for the fix.** The records in `ledger/given.go` are numbered, and a gate remembers the last number that it has had, in `Holder.given`.
In format 8, a snapshot should carry the records of its gate. `Install` should take those with a higher number, as it would from the feed, and then set `given` to the snapshot's last number.
A record is now dropped after 10 s if its gate is in the roster. A gate can be listed again before its snapshot is made, so the record should stay until the gate has reported that number, or for the hour.

This fix can overspend if a record is taken twice, so attack that first: two snapshots in a row, a snapshot with the updates that follow it, a copy from disk, a stop just after one, and a new epoch.
The weather in `quota/safety` judges what could be spent, but its running gates never take a snapshot. It should have that fault.
