# The fourth audit: format 7, and usage after a power cut

**No run broke any of the eight numbered promises, and 200,000 seeds of the simulation passed at 008c9a3. There, a keeper gave a bill that was 5.6% short after a power cut in all five regions.
[After the fix](#after-the-fix) in dbc98e0, a new cluster passes such a cut. One that has just been upgraded still fails the audit, since it refuses bills while it repairs the old build's files.
A bill can also still be short if a file is damaged in a majority of regions and the keepers with good copies are silent.** This page is a record. Its authors wrote none of the product, and used the checker of [the third audit](audit-3.md).

## What was found

**1. A keeper can give a short bill after a power cut.** A keeper does not sync the files of usage that it copies from others. When it starts, it checks only those of the last minute (`unsyncedFor` in `archive/folder.go`).
Older copies were empty too, and each was found only when something read it. That request fails with 503, and the file is set aside. Until it has been copied again, which took under a second, a request can leave it out and succeed.

Of 15 bills that were asked for 76 s after the power returned, 11 failed, three had all 5,476 calls, and one had 5,171. No count was lost, since the keeper that wrote a file syncs it, and all five keepers later agreed.
The audit does not record whether the short bill named a silent keeper. These machines write dirty pages back after 600 s, and Linux's default is 30 s, so the fault is rarer elsewhere.

**2. The same cut can lose keys' last uses.** A keeper that merges another's file writes the result unsynced, and removes its own synced version. In the first run, 29 such files were damaged, three of them at all five keepers.
A file holds every day's last uses of a 64th of the keys, so the loss is not bounded by a minute. We saw this in the logs, since the audit does not check last uses.

**3. `tollgate-lab spendable --window 30m rolling` exits with 1,** in four runs of four. Every raise could be spent in full. But 4 to 7 of 135 tenants got more after a lowering than the lab's bar, as in 26 calls where 19 is the most.
That bar is the promise for long windows, and [the limits](../../docs/limits.md#editing) allow a shorter one to end above it. At 7cf4992, 25 to 31 tenants missed it.

## The runs

| Run | Size | Result |
|---|---|---|
| `TestSeeds`, all plots, 100,000 seeds from 5,000,000 and 100,000 from 7,000,000 | 200,000 seeds | All pass. Six of the first range failed at 9b56389. |
| `lab/audit -only plans,receipts,month,upgrade` and `-only calm,disks,snapshots,chaos,heirs` | 1,266,483 calls, 563 faults | Everything held. The other ten scenarios were not run. |
| `lab/audit -cluster` on separate machines, with the third audit's faults and its lost packets | 489,195 calls | Everything held. Finding 2. |
| The same, during an upgrade from 7cf4992 in format 6 to 008c9a3 in format 7 | 485,912 calls | Finding 1. Everything else held. |
| `tollgate-lab spendable rolling silent-region power-cut` | Three rows | Every bar was met. |

The upgrade began with three keepers and one gate of each region. Two regions were then cut off, one keeper went back, and one region lost power.
The rest were upgraded, the format was raised, and 11 s later all five regions lost power. That run had `-first-crash 70s`.

## Which promises the records checked

| Promise | Checked? |
|---|---|
| The eight, and those on plans, buckets, months, usage, why, undo and shadow rules | Yes, as in the third audit, and with the same gaps. Local is judged only at the 75th percentile, and under a light load. |
| A cluster in format 6 can be upgraded one node at a time, and a node can go back | Yes. That no call fails meanwhile was checked only by `upgrade`, from format 7 to an invented release. |
| In format 7, a lowering never makes a power loss cost more than the region's share | In part. `power-cut` lowers limits after the loss, and never before it. |
| An edit reaches the part of a gate that stopped cleanly | Yes for a raise, and see finding 3 for a lowering. Its listed exceptions were not played. |
| A silent region's units are unreachable, and come back with it | That they come back, by `silent-region`. Not what `tollgate quota`, `tollgate status` or the alert say of them. |
| Calls wait less while a gate is overloaded | No. No run aimed at it. |
| The bounds on stolen keys, floods and costly edits; the exit status of `tollgate status`; no HTTP/2 at the proxy | No. |

## Tests that were changed

| Test | Verdict |
|---|---|
| `checkLoss` in `broker/judge_test.go` (a17a518) | As strict. With its exemption for format 6 made fatal, only two of the new tests of that format failed. It asks the ledger for the format, and the test's own `inFormat6` would be the safer source. |
| `FuzzThief` in `broker/hostile_test.go` (a17a518) | As strict, since the log would now pass over many of its closings if they named no ceiling. But it tries one ceiling, as it did before, and never format 6. With random ceilings, 500 seeds passed in each format. |
| `TestAFrameThatArrivesTwiceCountsOnce` (5af469d) | As strict. With the check for repeats taken out, it fails with 75 calls where 50 are due. |

## After the fix

A second reader, who also wrote none of the product, repeated the check at dbc98e0.

| Run | Size | Result |
|---|---|---|
| The upgrade from 7cf4992 on separate machines, with its faults rebuilt from the first run's logs | 499,712 calls | **It failed.** Of 15 bills, 10 were refused. The other five each had 5,598 calls, and lacked none that was owed. The audit takes a refused bill as empty, so two more checks of usage failed. Everything else held. |
| The same cut and power losses, with dbc98e0 from the start | 489,192 calls | Everything held. No keeper logged a damaged file, and no file of usage was empty. |
| The same nine scenarios of `lab/audit` | 1,241,203 calls, 563 faults | Everything held. |

Neither run on separate machines lost packets on purpose.

**The old build's unsynced copies outlive an upgrade.** The new build does not sync them, and checks only the last minute's when it starts. Four keepers set 19 files aside, and a request that meets one is refused.
When the run ended, 7 more files of counts and 10 of last uses were still empty, and unnoticed. None was empty at more than three keepers, so nothing was lost. But by our reading, an empty file of last uses answers "not seen" until it is next merged.
Running `sync` after replacing each keeper should avoid all this. We did not try it.

**A short bill can still succeed.** A keeper that has set a file aside waits for a majority of regions, but counts itself and others that have lost the same file.
We stopped the writer of a file in a cluster of three, and emptied both copies. The first request was refused, and the next succeeded with none of the 100 calls. The bill was whole again once the writer returned.
It named the silent keeper, but the command's warning speaks only of "the last calls", and a tenant's token is not told. In the upgrade above, several files were damaged at three of five keepers, though no keeper stayed down.

**The change to `TestUsageCountsOnceThroughRepeatsStopsAndBadDisks` is only stricter.** It adds 128 requests that must be refused or whole, and removes nothing. It passed three runs of three, and failed all three with the fix to bills taken out. It does not test the syncing.
