# At full size, in turn with 0.3.0

**At bd83794c, `plans` makes 1.23 times the decisions a CPU-second of 526698ad (0.3.0), and `real` 1.94 times.** The aim was twice on `plans`.
**None of its runs of `plans` counts, since tenants over their limit got 94.2 to 94.3% of it, and the bar is 95%.** Those of 526698ad count. On `real` it is the other way round.
No run had a p99.9 under 5 ms, and none had a floor under 3 ms. No promise broke in any.

## The method

Both scenarios had their full size: 40M keys, 5M sessions, 120,000 tenants and 2M calls a second. They ran from cold on a virtual AMD EPYC of 32 cores that did nothing else, with no profiler.
The lab of bd83794c played both builds in turn, and checked every answer. Each build seeded its own data, in a run of 3 s. `plans` was given the bar `first_time@0s..10s`, so that the lab reports it. No other run is left out, and all had the same seed.

```sh
bin/tollgate-lab run plans --duration 36s --warm-up 20s --cores 5,8,19 --promises-only --seed 64 --binary BUILD/tollgate --data /tmp/seeded-BUILD --out out/plans
```

| Run | Thousand a CPU-second: whole; warm | First try, %: first 10 s; warm | Over the limit, warm, % | Warm p50, p99, p99.9, ms | The whole run's p99.9 | The floor's, warm | 503s for load or quota, thousands | Cores withheld from gates |
|---|---|---|---|---|---|---|---|---|
| `plans`, 526698ad | 173; 232 | 98.75; 99.947 | 95.5 | 1.7, 5.3, 12.5 | 70 | 4.6 | 2 | 0.51 |
| | 176; 225 | 98.82; 99.948 | 95.5 | 1.6, 4.2, 11.7 | 21 | 3.3 | 0 | 0.01 |
| | 178; 225 | 98.82; 99.946 | 95.4 | 1.6, 4.0, 11.5 | 21 | 3.2 | 0 | 0.01 |
| `plans`, bd83794c | 233; 277 | 99.18; 99.948 | **94.3** | 1.4, 3.8, 7.4 | 80 | 3.3 | 5 | 0.00 |
| | 242; 282 | 99.29; 99.948 | **94.2** | 1.4, 3.7, 8.3 | 72 | 3.4 | 1 | 0.00 |
| | 234; 273 | 99.26; 99.948 | **94.3** | 1.5, 3.8, 6.5 | 83 | 3.1 | 2 | 0.01 |
| `real`, 526698ad | 82; 104 | 58.41; **99.089** | 96.4 | 2.3, 19, 49 | late | 5.5 | 9,429 | 0.19 |
| | 89; 108 | 62.04; **99.329** | 97.2 | 2.1, 7.4, 27 | late | 4.1 | 6,299 | 0.02 |
| | 86; 103 | 58.34; **99.307** | 96.9 | 2.3, 14, 41 | late | 4.3 | 7,065 | 0.06 |
| `real`, bd83794c | 187; 205 | 99.77; 99.906 | 99.1 | 1.7, 4.1, 8.5 | 12 | 3.8 | 0 | 0.01 |
| | 186; 201 | 99.77; 99.904 | 99.1 | 1.7, 4.0, 7.3 | 14 | 3.5 | 0 | 0.01 |
| | 182; 192 | 99.77; 99.904 | 99.1 | 1.8, 4.3, 7.3 | 12 | 3.9 | 0 | 0.05 |

Latencies are of the worst region. A bold figure is why its run does not count.
About two thirds of the gain on `plans` is the keepers', which took 0.2 of a core each against 0.4. On `real` those of 526698ad nearly filled their five cores, which may have made it worse.
The warm tail of 526698ad on `plans` came from a few seconds: in a typical second both builds had a p99.9 of 5 to 6 ms in nearly every region.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 1.4 cores. When warm, `plans` took 7.1 to 7.3, or about 5.2 times that, and `real` took 9.8 to 10.4. These tables are of the median runs of bd83794c: the first of `plans`, and the second of `real`.

| Phase: `plans`; `real` | Half of the gates | 90% | The last | Why the last were last |
|---|---|---|---|---|
| An empty gate is ready | 22 s; 23 s | 22 s; 23 s | 22 s; 23 s | None stood out. |
| A gate refuses under 1% for 3 s | 2 s; 0 s | 2 s; 1 s | 2 s; 1 s | Not by calls, a fault or cores |
| A gate has answered 99.9% of its warm calls | 6.0 ms; 6.2 ms | 6.6 ms; 7.0 ms | 10.4 ms; 8.6 ms | On `plans` it had twice the calls. |

| A warm call, ms: `plans`; `real` | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due | 1.40; 1.59 | 3.6; 3.9 | 6.1; 6.7 |
| From socket to socket | 1.10; 1.29 | 3.3; 3.6 | 5.8; 6.3 |
| The floor | 0.56; 0.60 | 1.7; 1.9 | 3.3; 3.5 |

| Warm calls of 5 ms or more, % of all | It waited while later calls passed | The whole gate stalled | The generator was late | A 503 or no answer |
|---|---|---|---|---|
| `plans`; `real` | 0.066; 0.135 | 0.116; 0.189 | 0.006; 0.000 | 0.005; 0.005 |

| Cores, warm: `plans`; `real` | Computing | In the kernel | Queued for a core |
|---|---|---|---|
| A gate at 400,000 a second | 0.79; 1.07 | 0.20; 0.26 | 0.28; 0.29 |
| A gate at 100,000 | 0.34; 0.47 | 0.12; 0.13 | 0.20; 0.20 |
| A keeper | 0.16; 0.25 | 0.05; 0.07 | 0.11; 0.21 |

Of the gates' 19 cores, 12.3 and 10.1 were idle, and none waited for the disk.

## What stands in the way

| The bar | Got | Why |
|---|---|---|
| Tenants over their limit get 95% of it | 94.3% on `plans` | **Not traced.** Banks give 1.2 points less than 526698ad here. [With 2M keys](../decisions/garbage-of-hops.md) they gave 0.9 less, but 95.9%, so the smaller runs hid the miss. |
| Twice the decisions on `plans` | 1.23 times | [The profile is flat](../decisions/garbage-of-hops.md#what-stands-in-the-way). A call is [5,200 instructions](../decisions/cheaper-calls.md#what-stands-in-the-way), and [nearly every turn has a hop](../decisions/banks-messages.md#what-stands-in-the-way). |
| `real` within 1.2 times the cost of `plans` | 1.38 times | It has two limits for each call, twice the trades, and 1.2% of its calls wait, against 0.9%. |
| A warm p99.9 under 5 ms | 6.5 to 8.5 ms | The floor alone is 3.1 to 3.9. [Stalls of a gate](../decisions/stalls-of-a-gate.md#what-stands-in-the-way) are over the 0.1% that may be slow, by themselves. |
| 10 ms from cold | 72 to 83 ms on `plans`, which is worse than 526698ad, and 12 to 14 on `real` | In the first two seconds of `plans`, 120,000 tenants ask for shares at once, and their calls hop to banks that are busy with that. |

The tails through a storm, a hot tenant and a region's death were not run here. [Another page](interfaces-and-cliffs.md) has HTTP and Envoy.
