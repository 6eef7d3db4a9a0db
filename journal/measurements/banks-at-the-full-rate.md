# Banks at the full rate, in turn with 0.3.0

**On `real`, banks decide 1.8 times as many calls a CPU-second as 526698ad (0.3.0), and pass 99.5% or more of good calls in the first ten seconds, against 63 to 67%.** That holds with eight gates in a region too.
**On `plans` they are worse.** The CPU is the same, the warm p99.9 is twice as long, and the cold start is rougher. In one run of six, the cluster took 22 s to recover from its start. No run of either build had a p99.9 under 5 ms.

## The method

Two sittings each had a fresh virtual AMD EPYC of 32 cores that ran nothing else. The builds took turns, three times each, and no run is left out. Banks were 0192f5ba in the first sitting and 89ee7260 in the second. Later fixes have not been timed.

The scenarios had all 120,000 tenants, 300,000 rules and 2M calls a second, but **2M keys and 100,000 old sessions, where full size has 40M and 5M.** `plans` was given the bar `first_time@0s..10s`, so that the lab reports it.
The newer commit's lab played both builds and checked every answer. Each build and scenario had its own data, seeded beforehand with `--seed 64`. No profiler ran.

```sh
sed 's/keys: 40M/keys: 2M/; s/sessions: 5M/sessions: 100k/' lab/scenarios/real.yaml > real.yaml
tollgate-lab run real.yaml --duration 36s --warm-up 20s --share-cores --promises-only --binary BUILD/bin/tollgate --data data-real-BUILD --out out
```

"8 gates" adds `--gates 8 --large 1`, which leaves each other region one gate.

## Every run

Latencies are of the worst region. *Late* means that more calls than the percentile leaves out got no decision. *Withheld* is what the host took after the warm-up.

| Run | Thousand a CPU-second: whole; warm | First try, %: first 10 s; warm | Of exceeded buckets or windows, %: whole; warm | Of spent months, % | Warm p50, p99, p99.9, ms | The floor's p99.9 | Whole run's p99.9 | Waited, % | Rows a second in the log | `quota_unavailable` | Generator behind, % | Cores withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `plans`, 526698ad | 189; 250 | 98.70; 99.921 | 94.5; 96.8 | | 1.6, 4.4, 6.6 | 3.6 | 15 | 0.35 | 577 | 0 | 0.9 | 0.01 |
| | 188; 239 | 98.71; 99.922 | 94.5; 96.9 | | 1.6, 4.6, 7.2 | 4.0 | 19 | 0.35 | 548 | 0 | 0.8 | 0.01 |
| | 168; 210 | 98.67; 99.920 | 94.3; 96.7 | | 1.8, 5.4, 8.6 | 5.6 | 23 | 0.35 | 557 | 0 | 1.2 | 0.41 |
| `plans`, 0192f5ba | 208; 240 | 98.30; 99.920 | 93.8; 95.9 | | 1.6, 4.5, 16.1 | 4.4 | 55 | 1.17 | 23 | 108 | 0.4 | 0.02 |
| | 207; 243 | 98.12; 99.920 | 93.3; 95.9 | | 1.6, 4.6, 15.7 | 4.5 | 89 | 1.14 | 24 | 2,885 | 0.4 | 0.01 |
| | 202; 229 | 97.72; 99.920 | 92.9; 95.8 | | 1.6, 4.7, 13.4 | 4.3 | 150 | 1.16 | 19 | 25,385 | 0.4 | 0.04 |
| `plans`, 89ee7260 | 197; 243 | 97.21; 99.919 | 91.7; 95.9 | | 1.6, 4.6, 14.0 | 3.7 | late | 1.15 | 21 | 33,562 | 0.7 | 0.01 |
| | **130; 205** | **72.15; 98.624** | 82.3; 94.8 | | 1.7, late, late | 5.0 | late | 2.68 | 22 | **4.8M** | 1.3 | 0.01 |
| | 210; 255 | 97.12; 99.919 | 92.4; 95.7 | | 1.6, 4.4, 12.4 | 3.7 | late | 1.12 | 22 | 121,715 | 0.4 | 0.01 |
| `real`, 526698ad | 87; 108 | 63.17; 99.468 | 88.0; 96.1 | 99.1 | 5.2, 76, late | 12.7 | late | 0.66 | 4,930 | 849,405 | 57 | 1.50 |
| | 91; 113 | 65.08; 99.577 | 88.4; 96.5 | 99.1 | 2.4, 38, 78 | 8.2 | late | 0.58 | 4,589 | 781,928 | 39 | 0.26 |
| | 89; 110 | 66.98; 99.562 | 89.4; 96.2 | 98.4 | 2.4, 19, 33 | 7.2 | late | 0.60 | 4,651 | 691,748 | 35 | 0.18 |
| `real`, 0192f5ba | 177; 194 | 99.75; 99.939 | 98.0; 97.9 | 99.998 | 1.7, 5.6, 15.1 | 6.1 | 26 | 0.76 | 623 | 0 | 0.6 | 0.10 |
| | 160; 182 | 99.54; 99.938 | 97.9; 97.8 | 99.996 | 1.9, 6.5, 14.4 | 5.7 | 32 | 0.79 | 694 | 7 | 1.3 | 0.48 |
| | 176; 203 | 99.72; 99.938 | 97.7; 97.7 | 99.919 | 1.7, 4.9, 9.7 | 4.8 | 17 | 0.79 | 686 | 0 | 0.5 | 0.01 |
| 8 gates, 526698ad | 84; 94 | 65.62; 98.081 | 85.2; 93.8 | 98.9 | 856, 1,350, 1,380 | 20.1 | late | 0.53 | 6,048 | 1.1M | 77 | 0.50 |
| | 84; 97 | 66.19; 98.199 | 84.9; 92.9 | 98.1 | 8.5, 741, late | 11.8 | late | 0.53 | 6,009 | 1.2M | 58 | 0.03 |
| | 83; 93 | 63.48; 97.592 | 82.6; 92.0 | 98.0 | 3,960, late, late | 17.2 | late | 0.53 | 6,100 | 1.2M | 79 | 0.48 |
| 8 gates, 89ee7260 | 154; 167 | 99.64; 99.935 | 97.4; 97.6 | 99.992 | 1.9, 7.1, 18.9 | 5.9 | 38 | 1.60 | 647 | 360 | 0.8 | 0.05 |
| | 151; 157 | 99.74; 99.926 | 97.5; 97.4 | 99.993 | 2.5, 38, 56 | 10.6 | 53 | 1.64 | 678 | 55 | 2.6 | 3.14 |
| | 166; 189 | 99.74; 99.934 | 97.2; 96.8 | 99.996 | 1.7, 6.1, 15.4 | 5.3 | 26 | 1.57 | 554 | 2 | 0.6 | 0.01 |

- **Banks broke no promise in twelve runs.** 526698ad broke *local* in its first and third runs on 8 gates, on 10 and 4 calls.
- **The bad run of `plans` is not traced.** It also answered 2.2M calls `overloaded` and 457,000 `stale`, while the host took nothing and half the cores were idle when warm. No other run had a `stale`.
- **All three runs of `plans` at 89ee7260 started worse than all three at 0192f5ba.** The machine changed too, so this does not show that a commit did it.
- **526698ad nearly filled the machine on `real`,** and shed 3.4M to 5.9M calls a run. The generator was then behind, so those latencies are partly its own.

| Target | Measured | |
|---|---|---|
| `real`, first try: 99% in the first 10 s, and 99.9% warm | 99.54 to 99.75%; 99.94% | Met. The product's goal of 99.99% is **missed.** |
| `real`, 95% to tenants over their limit | 97.7% or more of buckets, and 99.9% of months | Met |
| A decision of `real` costs 1.2 times one of `plans` | 1.23 times, by the medians | **Missed** |
| A gate among 8 costs 1.1 times one of 2, at 100,000 calls a second | 0.64 and 0.69 cores against 0.60 and 0.65, in different sittings | Met |
| `plans` is no worse in CPU | Medians of 240,000 and 239,000, taken in turn | Met |
| `plans` is no worse in tail or admission | Twice the tail, a worse start, and a point less over the limit | **Missed** |
| A p99.9 under 5 ms | 9.7 ms at best | **Missed** |

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 1.4 cores: 0.21 µs a call, 0.06 of a core for each gate, and 0.025 for each node. When warm, **`plans` took 7.9 to 9.7 cores, or 5.6 to 6.9 times the limit, and `real` took 9.8 to 11.0, or 7.0 to 7.8 times.**
526698ad took 8.0 to 9.5 and 17.7 to 18.6. On 8 gates the limit is 1.57, banks took 10.6 to 12.7, and 526698ad 20.6 to 21.2.

These are the lab's tables for the first run of `plans`, its bad run, the second run of `real`, and the first on 8 gates.

| Phase | Run | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| A keeper is ready | All four | 2 to 4 s | 2 to 4 s | 2 to 4 s | None stood out. |
| An empty gate is ready | All four | 7 to 9 s | 9 s | 9 s | Not traced |
| A gate refuses under 1% for 3 s | `plans` | Not kept | 3 s | 4 s | Not by its calls, a fault or its cores |
| | `plans`, bad | 5 s | 22 s | 22 s | A gate of us-east had 3.8 times the median's calls, and queued for 0.66 cores against 0.23. |
| | `real` | 3 s | 4 s | 4 s | Not by its calls, a fault or its cores |
| | 8 gates | 0 s | 4 s | 4 s | It had twice the calls. |
| A gate has answered 99.9% of its warm calls | `plans` | 9.6 ms | 12.7 ms | 19.6 ms | It had twice the calls. |
| | `plans`, bad | 14.5 ms | late | late | The same gate of us-east |
| | `real` | 9.6 ms | 12 ms | 19.7 ms | It had twice the calls. |
| | 8 gates | 9.2 ms | 15 ms | 18.9 ms | It had four times the calls. |

| A warm call at any gate, in ms: `plans`; `real`; 8 gates | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due | 1.53; 1.78; 1.67 | 4.4; 6.1; 5.8 | 11.0; 11.6; 12.3 |
| The generator was late by | 0.25; 0.30; 0.29 | 1.4; 2.2; 1.8 | 3.3; 4.8; 4.1 |
| From socket to socket | 1.27; 1.42; 1.35 | 3.9; 5.2; 5.1 | 10.6; 10.7; 11.8 |
| The floor, from when it was due | 0.55; 0.60; 0.59 | 2.0; 3.7; 3.5 | 4.4; 5.7; 5.9 |

| Cores, warm: `plans`; `real` | Computing | In the kernel | Queued for a core |
|---|---|---|---|
| A gate at 400,000 a second | 0.92; 1.21 | 0.22; 0.27 | 0.24; 0.30 |
| A gate at 200,000 | 0.55; 0.72 | 0.17; 0.19 | 0.23; 0.23 |
| A gate at 100,000 | 0.37; 0.50 | 0.14; 0.15 | 0.19; 0.21 |
| One of 8 gates, at 100,000 (`real`) | 0.47 | 0.22 | 0.23 |
| A keeper | 0.16; 0.28 | 0.07; 0.09 | 0.14; 0.24 |
| The generator | 3.45; 4.83 | 1.34; 1.45 | 1.63; 1.53 |

Of the 32 cores, 17.8 were idle in `plans` and 13.5 in `real`, and 0.02 and 0.03 waited for the disk.

## What stands in the way

- **The tail is waiting inside the cluster, and not want of cores.** On `plans` the slowest 0.1% take 10.6 ms from socket to socket, where 526698ad took 5.5. Charged calls that took 5 ms or more at the gate were 0.51% of all calls, against 0.28%. Three times as many calls wait for another machine. We suspect those waits, but have not timed them apart.
- **Much of the CPU does not follow the rate.** By a line through the gates at 100,000 and 400,000, a gate of `plans` costs 0.3 of a core and 2.1 µs a call, and one of `real` 0.37 and 2.8 µs. Keepers add 1.2 and 1.9 cores.
- **`plans` can fall behind at a cold start and stay there.** This should be traced first.
