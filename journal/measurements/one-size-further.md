# Memory, start-up, and ten times the data

**Decisions, which stand.** A gate that reads its copy lets its heap double, where it used to let it grow fivefold. Gates begin their checkpoints at random times.
The design for ten times the data is [described](../measurements/performance-until-c367350c.md#ten-times-the-data), and not built.

All figures are from eight cores of a virtual Xeon that other work kept busy, with the nodes' disks in memory. The sizes are exact, and the times may be off by half.

## A gate's memory while it starts

At full size a gate that had taken a snapshot held 1,715 MiB, which was also its peak. Under load it grew to 1,900. But one that read its copy reached 2,380 MiB, and kept that until its next collections.
To be ready sooner it set Go's `GOGC` to 400 meanwhile, on the grounds that its heap was still small. We had forgotten the 128 MiB of ballast, which count as heap.

| `GOGC` while reading the copy | Peak, MiB | Against 1,715 | Ready after | CPU-seconds |
|---|---|---|---|---|
| 400 | 2,374 to 2,386 | 1.39 | 3.1 to 3.3 s | 6.2 to 7.4 |
| **100** | 1,796 to 1,804 | 1.05 | 3.0 to 3.5 s | 5.8 to 6.5 |
| 50, as at other times | 1,724 to 1,743 | 1.01 | 2.7 to 4.6 s | 5.8 to 7.5 |

Each row is three starts. We took 100 because a restart has little room under its bar of 5 s, and 50 was slower in one start of three.

## Through edits

`BenchmarkHoursOfEdits` makes 50 edits a second for four hours, to 120,000 tenants. The process held 69, 77, 77, 75 and 125 MiB at the hours. The tenants' 43 MiB never took more than 113.
The last figure was read during a move to a new arena, and does not show growth.

We also offered a cluster with 4M keys an hour's edits of every kind in three minutes, at 1,000 a second. Its largest gate went from 299 to 324 MiB in the first 70 s of our readings, and to 333 in the next 85.
Some of those edits add keys and rules, and we did not separate that from waste. **So a whole gate has not been shown to be flat,** only its tenants and rules.
The largest keeper went from 688 to 922 MiB and was still rising, though it stayed under the 1.3 GiB that it takes at full size.

## Why two full tenants took 412 MiB

[Filling two tenants' room for rules](../decisions/weight.md) took a gate from 48 to 412 MiB, though the rules keep 75. Repeated, it went from 35 to a peak of 329, and to 178 after a collection. Nothing leaks.

| Part of the peak | MiB |
|---|---|
| The gate with no rules | 35 |
| The rules | 73 |
| Segments that merges have replaced, which stay until they are a third of the arena | 37 |
| The next arena, since both are mapped during a move | 76 |
| Garbage from compiling, which the ballast lets reach about 100 MiB | 100 |

That makes 321. The rows for the arenas come from the same edits made to a policy alone. An old arena is also unmapped only at the next collection, which could explain the other 90 MiB, but we did not catch that.
So rules can take about 2.5 times their size while they are being written, and 1.5 times between moves. A move advances only with updates, so a cluster with none keeps both arenas.
At full size the most is 70 MiB more in a gate of 1,900, and we left it.

## Checkpoints at different times

Every gate has the same feed, so every journal reached its bound in the same second. All gates then wrote 1.2 GB, and asked their keeper for an outline, which it makes two at a time.
Each now begins at a random point in the second half of that bound. At full size that spreads them over about three minutes, for a third more writing, and a restart has less to replay.

A random start for only the first journal would have cost no more writing. But a restart or an import would have put the gates back in step. Gates that start empty together still write their first copies together.

## A revocation during an import, on `harsh`

On separate machines, one revocation [took 1.37 s](scale.md#again-at-a5a4509) while 40M keys were imported, and the bar is 1 s. We could not repeat it on one machine. [Later runs](ten-million-again.md#a-revocation-during-an-import) showed that the figure includes the lab's own trip to a distant keeper.

| Asked at | With no import | During an import of 40M keys: median | Slowest |
|---|---|---|---|
| us-west | 425 ms | 431 ms | 478 ms |
| us-east and eu-west | 480 ms | 488 ms | 636 ms |
| ap-east and ap-south | 531 and 540 ms | 538 and 547 ms | 735 ms |

Those are 2,705 revocations over 289 s. So the network takes half of the bar, and the import usually adds under 10 ms. What the earlier run had, and this one lacks, is real disks, and links
of 34 to 71 MB/s on which a revocation waits behind the import's batches. Short CPU can do it too: on `normal`, on the same shared cores, another seeding's slowest revocation took 1.09 s.

## Growth with size

Each size has `steady`'s proportions, and was seeded once. The gate had four cores and no traffic. [The performance page](../measurements/performance-until-c367350c.md#ten-times-the-data) has the table, and what follows from it.
We rebuilt one shard of a table of 400M keys by itself, which took 210 to 234 ms, against 24 to 70 for 40M. Nothing else was run above full size, and nothing with more than 100 gates.
