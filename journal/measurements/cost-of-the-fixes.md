# What the fixes cost in speed

This page only records measurements. **At full size the fixes up to e2ab210 cost 7% of the decisions that a CPU-second makes, and tenants over their limit get half a point less of it.**
That often takes them just under the 95% that a run needs in order to count. We have not traced the first cost. The second is [not a loss of units](#what-tenants-over-their-limit-get), as far as smaller runs show.

## At full size

The lab of e2ab210 drove that commit and bea300c in turn, as the next section describes. The runs that seeded the data are left out, and had a p99.9 of 124 and 221 ms.

| Three runs of each, at 2M calls a second | bea300c | e2ab210 |
|---|---|---|
| **The whole run, from a cold start** | | |
| Thousand decisions a CPU-second | 137, 138, 132 | 127, 132, 126 |
| p99.9 in the worst region, ms | 15.7, 12.3, 17.4 | 52.2, 18.8, 27.8 |
| The floor's p99.9, ms | 8.3, 6.3, 7.8 | 10.6, 7.2, 7.2 |
| Within-limit calls allowed first time, % | 99.61, 99.60, 99.60 | 99.61, 99.61, 99.60 |
| What tenants over their limit got of it, % | 93.0, 92.9, 92.9 | 92.7, 92.6, 92.5 |
| **Warm, after 20 s** | | |
| Thousand decisions a CPU-second | 154, 156, 146 | 141, 147, 139 |
| p99.9, ms | 6.7, 6.5, 10.0 | 11.6, 8.6, 8.4 |
| The floor's p99.9, ms | 4.9, 3.9, 5.3 | 5.3, 4.3, 4.8 |
| What tenants over their limit got of it, % | 95.49, 95.74, 95.45 | 95.38, 94.99, 94.90 |
| Calls allowed, of what one central counter allows, % | 99.938, 99.937, 99.938 | 99.935, 99.935, 99.936 |
| **The verdict** | | |
| Wrongful allows, wrongful refusals and `stale` answers | 0 | 0 |
| Violations of "same answer" | 154, 157, 146 | 0 |
| Does the run count? | Yes | Only the first |

## An earlier commit, at full size

The lab of 1e562c5 drove that commit and bea300c in turn, on a virtual AMD EPYC with 32 cores that ran nothing else. Its host was shared, and was busy during the first pair of runs and the last run.
Each build first had one run that seeded its data, which is left out.

```sh
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate
```

| Three runs of each, at 2M calls a second | bea300c | 1e562c5 |
|---|---|---|
| **The whole run, from a cold start** | | |
| Thousand decisions a CPU-second | 127, 133, 133 | 122, 124, 124 |
| p99.9 in the worst region, ms | 194, 17.4, 19.7 | 190, 35.3, 463 |
| The floor's p99.9, ms | 16.8, 7.3, 6.6 | 14.3, 10.4, 32.3 |
| Within-limit calls allowed first time, % | 99.58, 99.60, 99.62 | 99.58, 99.59, 99.52 |
| What tenants over their limit got of it, % | 92.8, 92.9, 92.8 | 92.5, 92.5, 92.2 |
| **Warm, after 20 s** | | |
| Thousand decisions a CPU-second | 141, 151, 151 | 138, 143, 137 |
| p99.9, ms | 20.5, 9.3, 10.9 | 15.6, 9.7, 156 |
| The floor's p99.9, ms | 7.7, 4.8, 5.3 | 6.9, 5.8, 32.5 |
| Within-limit calls allowed first time, % | 99.94 in each | 99.94 in each |
| What tenants over their limit got of it, % | 95.33, 95.29, 95.01 | 94.94, 94.72, 94.71 |
| **The verdict** | | |
| Wrongful allows, wrongful refusals and `stale` answers | 0 | 0 |
| Violations of "same answer" | 148, 154, 163 | 0 |
| Does the run count? | Yes | No |

We did not keep the records, so we cannot say what bea300c's violations were. The verifier now judges which 429 is right, which that build [often got wrong](../bugs/q3-p8-missing-gates.md).

## An earlier commit, with fewer keys

With 1M keys, 100,000 sessions and 1M calls a second, the fixes up to 82b4e31 cost nothing that could be measured. These runs took 36 s with seed 7.

| Three runs of each | bea300c | 82b4e31 |
|---|---|---|
| Thousand decisions a CPU-second | 90.5, 92.0, 97.8 | 90.6, 95.9, 95.9 |
| p99.9, ms | 7.68, 7.07, 6.14 | 7.26, 6.85, 6.69 |
| Within-limit calls allowed, % | 99.825, 99.819, 99.824 | 99.827, 99.820, 99.832 |
| What tenants over their limit got of it, % | 96.2, 96.4, 96.2 | 96.3, 96.2, 96.1 |

## What tenants over their limit get

**The rules that move units do not cause the fall, and [the fix of V2](../bugs/loosened-limits.md) does not win it back.** We played one in 16 of the tenants of `plans` in virtual time, with [the lab's spikes](../superseded/over-the-limit.md), on the same 15 seeds.

| In virtual time | Share of an exceeded limit, % |
|---|---|
| bea300c | 94.81 |
| 1e562c5 | 94.81 |
| With V2's fix | 94.79 |
| The same, with messages between regions 10 ms slower | 94.46 |
| The same, 25 ms slower | 93.89 |

Two things outside those rules do move the figure. Neither has been measured at full size, and we changed neither.

- **Nodes that are short of CPU.** About 12 ms more for each message would explain the whole fall. On three cores, 700 tenants that sent 19 calls a second against 25 got 97.16, 97.15 and 97.25% at bea300c, and 97.19, 97.18 and 96.99% at f4e6231.
  With 1,000 tenants the cores were nearly full. They then got 97.21, 97.17 and 96.99%, against 97.10, 96.44 and 96.79%, and the worst run had the longest latencies. So the 7% of CPU is the likeliest cause.
- **Larger spikes.** The lab sends a burst of calls at a key just as its revocation is acknowledged. Since [the fix of G2](../bugs/g2-p7-unconfirmed-versions.md) gates hear of that some tens of milliseconds later, so more of the burst is charged.
  In one run of each build with 4,000 such calls a second, 20 were allowed after a revocation at bea300c, 778 at f4e6231, and 16 with that fix taken out. The last came after 62 ms, where 2 s is promised.
  Those three had 30,500, 32,700 and 31,300 units in windows that were over, and tenants got 90.6 to 90.7% of them in each. In virtual time a window with a spike gets 13 points less than another, so 7% more of those would cost `plans` about 0.1 of a point.

What a fix costs in availability, or in a change of format, is on its own page.
