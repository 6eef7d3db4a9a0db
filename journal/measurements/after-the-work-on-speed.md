# After the work on speed, in turn with 0.3.0

**At 4505b544 a decision of `plans` costs what it did in 526698ad (0.3.0), and one of `real` 0.58 as much. So the work on calls, messages and stalls shows no gain for the whole system.** The aim was twice the decisions on `plans`.
`plans` has twice the tail of 0.3.0, and its cold start is worse than [it was](banks-at-the-full-rate.md). No run had a p99.9 under 5 ms, and none had a floor under 3 ms. No promise broke in any.

## The method

It is that of [the last comparison](banks-at-the-full-rate.md#the-method), with **2M keys and 100,000 sessions,** but with `--cores 5,8,19` in place of `--share-cores`. The lab of 4505b544 played both builds, in turn, on one machine. No run is left out.

| Run | Thousand a CPU-second: whole; warm | First try, %: first 10 s; warm | Over the limit, warm, % | Warm p50, p99, p99.9, ms | The floor's p99.9 | 503s for load or quota, thousands | Cores withheld from gates |
|---|---|---|---|---|---|---|---|
| `plans`, 526698ad | 194; 243 | 98.74; 99.922 | 96.8 | 1.6, 4.3, 11.2 | 3.4 | 0 | 0.02 |
| | 184; 247 | 98.72; 99.921 | 96.7 | 1.6, 4.0, 5.9 | 3.4 | 0 | 0.01 |
| | 175; 229 | 98.72; 99.921 | 96.8 | 1.8, 4.5, 7.0 | 3.8 | 0 | 0.12 |
| `plans`, 4505b544 | 224; 272 | 98.48; 99.919 | 95.9 | 1.5, 4.0, 12.9 | 3.7 | 57 | 0.00 |
| | 187; 235 | 94.93; 99.915 | 96.0 | 1.7, 4.5, 14.7 | 3.4 | 656 | 0.05 |
| | 188; 242 | 91.31; 99.916 | 95.7 | 1.6, 4.4, 15.6 | 3.6 | 1,112, and 19 `stale` | 0.01 |
| `real`, 526698ad | 86; 103 | 57.84; 99.185 | 96.9 | 4.0, 32, late | 9.2 | 7,390 | 1.60 |
| | 80; 94 | 52.49; 95.529 | 94.1 | 4.3, late, late | 8.8 | 10,813 | 0.58 |
| | 90; 107 | 62.18; 99.559 | 97.7 | 2.2, 7.6, 43 | 4.5 | 6,244 | 0.03 |
| `real`, 4505b544 | 172; 178 | 99.78; **99.788** | 99.1 | 1.9, 30, late | 5.7 | 46 | 0.45 |
| | 169; 190 | 99.76; 99.933 | 99.1 | 1.8, 5.0, 11.3 | 3.5 | 0 | 0.03 |
| | 163; 173 | 99.71; 99.928 | 99.1 | 2.1, 9.0, 28 | 4.4 | 2 | 0.56 |

The first run of `real` at 4505b544 does not count, since it is under 99.8%. The keepers of 526698ad nearly filled their five cores on `real`, which may have made it worse.
By the medians, a decision of `real` costs 1.36 times one of `plans`, where the bar is 1.2. Calls that waited for another machine were 1.2 to 2.2% of `real`, and had been 0.8%.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 1.4 cores. When warm, `plans` took 7.3 to 8.5, or 5.2 to 6.1 times that, and `real` took 10.5 to 11.6. These tables are of the median runs: the third of `plans`, and the first of `real`.

| Phase: `plans`; `real` | Half of the gates | 90% | The last | Why the last were last |
|---|---|---|---|---|
| An empty gate is ready | 9 s; 9 s | 9 s; 9 s | 9 s; 9 s | None stood out. |
| A gate refuses under 1% for 3 s | 6 s; 0 s | 6 s; 2 s | 6 s; 2 s | Not by calls, a fault or cores |
| A gate has answered 99.9% of its warm calls | 9.2 ms; 9.8 ms | 16.6 ms; late | 18.9 ms; late | On `real` it had twice the calls, and queued for a core. |

| A warm call, ms: `plans`; `real` | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due | 1.53; 1.78 | 4.1; 12.5 | 9.8; late |
| From socket to socket | 1.24; 1.41 | 3.7; 10.9 | 9.4; late |
| The floor | 0.60; 0.63 | 2.0; 3.3 | 3.6; 5.7 |

| Cores, warm: `plans`; `real` | Computing | In the kernel | Queued for a core |
|---|---|---|---|
| A gate at 400,000 a second | 0.90; 1.32 | 0.20; 0.38 | 0.28; 0.38 |
| A gate at 100,000 | 0.40; 0.47 | 0.14; 0.15 | 0.21; 0.19 |
| A keeper | 0.14; 0.28 | 0.05; 0.07 | 0.10; 0.23 |

Of the gates' 19 cores, 11.2 and 8.8 were idle, and next to none waited for the disk.

## What stands in the way

- **The cold start, and the calls of `real` that waited, [have since been traced and mended](../decisions/garbage-of-hops.md).** A hop that outlasted a version made 11.5 KB of garbage, and a busy bucket got its float back late after an edit.
- **Gains that were measured alone are small here.** [Deciding](../decisions/cheaper-calls.md) took a tenth to a fifth less, but is under half of all CPU.
- [Hops and edges](../decisions/banks-messages.md#what-stands-in-the-way) and [a gate's stalls](../decisions/stalls-of-a-gate.md) have the rest.
