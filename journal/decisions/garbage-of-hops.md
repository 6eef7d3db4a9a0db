# What swamped a cold start, and what made a busy tenant hop

**A hop is decided again only if some limit has changed meanwhile, and calls that wait share their workspaces. A bucket that is waiting for its float is reviewed every 50 ms.** Both stand.
`plans` now passes 99.0 to 99.2% in its first ten seconds, where it had passed 91 to 98.5%. **The aim of no 503 is missed,** and so is that of the tail, which is as it was. [The runs at full size](../measurements/last-comparison.md) came later, and had a shorter one.

## The problem

[In turn with 0.3.0](../measurements/after-the-work-on-speed.md), a cold start of `plans` gave up to 1.1M 503s, cheaper deciding showed no gain, and more calls of `real` waited than before.

All runs here are at 2M calls a second on a virtual EPYC of 32 cores, with every tenant, 2M or 500,000 keys, and `--cores 5,8,19`. Each sitting had another host, so compare CPU only within one.
Runs of under 20 s play the scenario's phases faster. In the first three sittings, gates of the newer builds logged their queues four times a second.

## A workspace for each hop

We profiled the first three seconds of two builds. These are cores, of all nodes.

| | 6d77dcf7 | afa4f137 |
|---|---|---|
| Page faults | 0.56 | 2.05 |
| Answering calls whose receipts have come | 0.70 | 2.82 |
| Of that, `mayHaveSpentARaise` | None | 2.11 |

Since 8d193ae7, a paid hop that has outlasted a version is decided again, in case its limit was raised. That was done in a new verdict, which brought a new workspace: 11.5 KB together.
Sessions make hundreds of versions a second, so in a cold start that was nearly every hop. The memory was fresh, and was read before it was written, so its pages faulted twice and each second fault interrupted the other cores.
It all ran on the goroutine that had brought the receipts, which is a lane's reader or the bank's own tick. So a late hop made the next ones later.

| Sitting | Build | First try in the first 10 s, % | 503s for load, quota or `stale`, thousands |
|---|---|---|---|
| 1 | 6d77dcf7, under a profiler | 96.97 | 41 |
| 1 | afa4f137: alone; under a profiler; on shared cores | 92.68; 96.71; 93.04 | 926; 353; 979 |
| 2 | The policy knows since when its limits are the same, and the second verdict is pooled: twice; under a profiler | 99.01, 99.16; 98.67 | 1, 2; 30 |
| 3 | 15c48cb8, in which calls that wait share workspaces too | 99.21, 99.17 | Under 1, and 1 |
| 4 | 526698ad | 98.74, 98.71 | 0, 0 |
| 4 | 15c48cb8 with the change of the next part, in turn with that | 99.06, 98.99 | 5, 12 |

Before they were shared, the workspaces of held calls took 0.27 of a core in the first 1.5 s. What sharing gained is within the noise of the first try. The two halves of the row of sitting 2 were not run apart.

**The gains of cheaper calls had not all vanished.** In sitting 1, deciding took 2.75 cores against 3.45 for 6d77dcf7, and the whole 271,000 decisions a CPU-second against 258,000. But 6d77dcf7 ran first on a fresh machine, and sending took 0.69 against 0.58.
In sitting 4, a warm decision of `plans` cost 0.88 and 0.97 of one of 526698ad. Tenants over their limit got 95.9% of it, against 96.8%.

## A float that came back late

In `real`, hops at us-east's gates rose twentyfold for 4 s, and nearly all were of one tenant whose limit had been edited. The bank takes a float away while a seal is late.
Since 24833160 it reviewed a bucket with no float only every 2 s. That was meant for buckets too small to have one, but it also caught those that were waiting for theirs.

| | Before | After |
|---|---|---|
| How long a busy bucket's calls hop, with a seal 0.5 s late, in simulation | 2.42 s | 0.68 s |
| Hops of `real` in simulation, which has no edits, % of calls | 0.83 | 0.78 |
| Calls of `real` that waited, in 32 s with `--seed 64`, % | 2.00, 1.79 | 1.09 |
| Thousand decisions a CPU-second in those runs, warm, each on another host | 202, 201 | 197 |

So it shows no gain in CPU. Its effect on a large region, which now reviews recalled buckets every 400 ms again, has not been measured.
One more run of it is void: the host withheld 8.5 of the gates' 19 cores, and 88% passed.

## What failed, and wrong guesses

- **We suspected errands, the rules for a bank that is behind, huge pages, and the division of cores.** Shared cores were as bad, and the rest were not changed.
- **We then suspected rows that are made late,** since the faults were under `doAndUnlock`. But that also runs the callers of finished hops.
- **Larger slices of asks made it worse.** For 3 s each bank has about 30,000 asks waiting, and the simulation, which has no such queue, passes 99.82%. So we let a slice weigh 1,024 asks in place of 256 (`min(left, largestSlice/4)` in `work.go`), and then also had `isStrained` say no.

  | In turn, in sitting 3 | First try in the first 10 s, % | 503s, thousands |
  |---|---|---|
  | As it is | 99.21, 99.17 | Under 1, and 1 |
  | Slices of 1,024 | 99.04, 98.90 | 37, 49 |
  | That, and no hunch is dropped | 99.03, 98.97 | 30, 42 |

- **Bisecting the simulation did not find the hops.** Over 30 commits it showed one step, from 0.78 to 0.83%, at 24833160 or the commit after it. The rest needed an edit.
- **`real` was not 8% dearer than at 561097c4.** In sitting 1 it made 172,000 against 180,000, in runs whose keepers were still compacting, with 1.7 cores against 1.3.

## What stands in the way

- **The cold start** is 120,000 tenants asking at once. Its first two seconds refuse about 130,000 calls, and a few thousand hops get no receipt in time. Smaller slices were not tried.
- **The tail of `plans` is that of the two small regions.** A typical second's p99.9 is 10 to 12 ms there and 5 to 7 in the others, where 526698ad has 6 in all. `real`, which has no edges, has 6 to 7 in all.
  That fits [the calls that are held at a window's edge](banks-messages.md#what-stands-in-the-way), and the only remedy that we know is to refuse them.
- **The warm profile is flat.** Of 7.5 cores, deciding takes 3.2, the banks' nodes with their writes 1.9, keepers 0.9, and Go's scheduler 0.35.
