# Where the time goes in 526698ad

**`plans` takes five to seven times the CPU that the hardware needs, and the build is fast only in the shape that it was tuned on:** two gates a region, one window a second, and even traffic.
`real` costs 2.3 times as much, and refuses 21 to 38% of good calls for the first ten seconds. Thirty-eight gates in a region make half of its calls miss the 5 ms. The two together collapse.

The machines mostly waited, and for each other's units. So the first thing to change is how gates coordinate on quota, and the second is the cost that does not follow the rate of calls.

## The limit

These were measured on a virtual Zen 5. A cache miss takes 330 ns alone, and 11 ns among 64. A system call takes 0.2 µs, a turn (sleep, read, write) 60 µs, a message to a sleeping process 86 µs, and a sync 40 to 80 µs.
A model in C that decodes, hashes, looks up, probes six guards, charges and encodes takes 0.21 µs a call on full-size tables. It runs no rule programs, so the limit is a little low.

| The least for `plans`, a second | Cores |
|---|---|
| 2M calls | 0.42 |
| 1,000 turns at each of ten gates | 0.60 |
| 37 appends to the log, each of 46 messages and 10 syncs | 0.17 |
| Sessions (0.4 µs) and changes (50 µs), at 15 nodes | 0.07 |
| 1,500 messages for proofs, quota and usage | 0.14 |
| **All** | **1.4** |

A request for each call raises the 0.21 µs to 8.5 over HTTP, of which 8.1 is the kernel's, and to 4.5 over a Unix socket. For Envoy's protocol at ten calls a read we estimate 6.5.
The lab's table counts the limit of any run from these, and divides the last three rows evenly among the nodes.

## On one machine

These ran on 32 cores of a virtual AMD EPYC that did nothing else, with the lab of d4945fd2. No run is left out, and every promise held in each.

```sh
tollgate-lab run real --duration 40s --warm-up 20s --cores 5,8,19 --promises-only --binary 526698ad/bin/tollgate --data seeded --out out
```

**Of the runs of `real`, only the first two had all of the data.** Seeding it took about ten minutes, so the other six had 4M keys and 300,000 old sessions, with all tenants, rules and traffic.

| Scenario, and its cores | Thousand a CPU-second: whole; warm | First try: first 10 s; warm | Of exceeded buckets: whole; warm | Of spent months | Warm p50, p99 and p99.9 in the worst region, ms | The floor's p99.9 | The generator was behind for |
|---|---|---|---|---|---|---|---|
| `real`, full size, 60 s, 6,6,20 | 95; 107 | 71.7%; 99.43% | 92.6%; 96.4% | 99.7% | 2.5, 18, 57 | 7.4 | 6.7% |
| `real`, full size, 5,5 and each region its own | 96; 111 | 78.8%; 99.37% | 91.5%; 96.3% | 99.4% | 3.4, 45, late | 10.5 | 35% |
| `real`, 5,8,19 | 97; 112 | 69.6%; 99.57% | 90.4%; 96.7% | 99.4% | 2.0, 5.7, 23 | 6.2 | 0.7% |
| | 91; 106 | 62.0%; 99.37% | 88.2%; 95.9% | 99.3% | 2.2, 20, 54 | 6.5 | 3.0% |
| | 96; 113 | 65.5%; 99.49% | 90.0%; 96.4% | 99.3% | 2.4, 30, 71 | 7.5 | 2.6% |
| `real-one-gate`, 5,8,19 | 88; 106 | 58.8%; 99.35% | 87.1%; 96.1% | 97.9% | 2.0, 13, 50 | 5.4 | 1.1% |
| | 90; 108 | 55.9%; 99.42% | 86.7%; 96.2% | 98.7% | 2.2, 9.6, late | 6.1 | 3.8% |
| | 94; 111 | 64.5%; 99.49% | 89.1%; 96.4% | 99.1% | 2.1, 15, 106 | 5.9 | 1.0% |
| `plans`, full size, 6,6,20 | 200; 255 | Not measured; 99.95% | 93.6%; 95.2% | | 1.7, 4.2, 8.5 | 4.6 | 0.03% |
| | 196; 250 | Not measured; 99.95% | 93.4%; 95.3% | | 1.7, 4.4, 8.7 | 4.6 | 0.2% |

**A decision of `real` costs 2.3 times one of `plans`.** Tenants over their buckets get 96% of them when warm. Before limits were made to bind that figure was 73%. It was of the few tenants that emptied a bucket by chance, and only of the seconds in which they did, so it does not compare.
[Another page](../decisions/cores-of-their-own.md) has two more runs of `plans`, with other layouts of cores.

The rest of this section is the lab's table for the first row of `real` and the first of `plans`. When warm they took **18.6 and 7.9 cores, or 13 and 5.6 times the limit.**

| Phase | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A keeper is ready, in either | 8 to 9 s | 9 s | 9 s | None stood out. |
| An empty gate is ready, in either | 15 s | 15 s | 15 s | None stood out. |
| `plans`: a gate refuses under 1% for 3 s | 6 s | 6 s | 6 s | None stood out. |
| `real`: the same | 25 s | Never | Never | Two gates or more never did, and one of ap-east was among them in all eight runs. It had no more work, fault or want of cores. We guess that it is because more of a small region's calls are away from home. |
| `plans`: a gate has answered 99.9% of its warm calls | 5.9 ms | 7.2 ms | 10.1 ms | It had twice the median gate's calls. |
| `real`: the same | 28 ms | 57 ms | 58 ms | Not by its calls, a fault or its cores |

| A warm call at any gate, in ms: `plans`; `real` | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due | 1.58; 2.33 | 4.0; 15 | 6.3; 52 |
| The generator was late by | 0.27; 0.44 | 0.9; 7.4 | 1.6; 41 |
| From socket to socket | 1.32; 1.78 | 3.7; 9.3 | 6.0; 23 |
| The floor, from when it was due | 0.62; 0.72 | 2.8; 4.4 | 4.6; 7.4 |

In `plans`, 0.31% of warm calls took 5 ms or more, and the generator made a thirtieth of those. In `real` 10% did, and it made under a third. With eight cores it made a twentieth to a seventh.

| Cores, warm: `plans`; `real` | Computing | In the kernel | Queued for a core | Its cores on disk | Its cores idle |
|---|---|---|---|---|---|
| A gate at 400,000 a second | 0.99; 1.80 | 0.15; 0.42 | 0.24; 0.91 | 0; 0.07 | 12.8; 4.0, of the gates' 20 |
| A gate at 200,000 | 0.55; 1.19 | 0.10; 0.32 | 0.17; 0.70 | | |
| A gate at 100,000 | 0.38; 0.90 | 0.10; 0.30 | 0.20; 0.64 | | |
| A keeper | 0.16; 0.52 | 0.06; 0.15 | 0.13; 0.44 | 0.07; 0.15 | 4.5; 2.1, of the keepers' 6 |
| The generator | 3.14; 4.19 | 1.21; 1.08 | 2.32; 5.23 | 0 | 1.4; 0.6, of its 6 |

The host withheld at most 0.11 of a core in these two. In `real` a gate with a quarter of the calls costs half as much, so about 0.9 of a core at each gate does not follow the rate.

## On separate machines

The data was that of `plans` at full size, with a machine for each node, a generator beside each gate, and round trips of 60 to 150 ms between regions. Keepers had 4 or 6 cores, the first ten gates 6 or 8, and further gates 4.
Keys had no tag, and nobody routed. Each row is one run from cold, and no run is left out. *Price list* is `real` before its limits were made to bind.

**The machines were shared, and their hosts withheld up to 3 cores.** Their processors are slower than the one on which the limit was counted. Their network is tunnelled, which takes 2 ms for a round trip and a core or more of a busy gate's machine, so it punishes small messages more than a real one does.

None of 1.6 billion answers was wrong, and no window was overspent. The promise *local* broke in all three runs with 38 gates in a region.

### `plans` on ten gates

From 20 to 50 s it took **9.6 cores, where the limit is 1.4.** On the limit's processor it takes about 7.

| Phase, in seconds | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A keeper starts from its disk | 10 | 14 | 14 | Not traced |
| An empty gate is ready (in the run with the price list) | 12 | 14 | 14 | Not traced. Loading the snapshot takes 6 s or more. |
| The same, with 38 on one keeper (three runs) | 42 to 67 | 45 to 84 | 46 to 86 | They all wait for one keeper's link. |
| A gate refuses under 1% for three seconds | 6 | 6 | 6 | They wait for the log's first new weights. |
| The same, with the price list | 17 | 45 | 45 | Every tenant's month needs a seat at every gate. |
| The same, on 38 gates | Never | Never | Never | |

| A warm call, in ms | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due, at all gates | 1.65 | 11.6 | 37 |
| The generator was late by | 0.30 | 4.3 | 23 |
| Inside the gate, by its own metric | 0.1 | under 5 | under 25 |
| A server that does nothing | 0.58 | 3.6 | 9.7 |
| At the quietest busy gate; its floor | 1.58; 0.53 | 3.0; 0.8 | 4.5; 1.3 |
| At the slowest gate; its floor | 2.44; 0.76 | 36; 9.3 | 115; 19 |

**A millisecond of every typical call is not work,** and is about what the gate's pacing should cost. The slowest gate had no more calls than others. Its host withheld 1.8 of its 8 cores, and the gate made that four to six times as bad as the floor did.

| Cores, warm | Computing | In the kernel, mostly sending | Queued for a core | On disk | The machine idle |
|---|---|---|---|---|---|
| A gate at 400,000 a second | 1.04 | 0.17 | 0.04 | 0 | 5.0 of 8 |
| A gate at 100,000 | 0.45 | 0.11 | 0.02 | 0 | 4.1 of 6 |
| A keeper | 0.21 | 0.09 | 0.02 | 0.02 | 3.5 of 4 |
| A gate among 38, at 100,000 | 0.77 | 0.31 | **2.10** | 0 | 0.9 of 4 |
| The same, with the price list | 1.11 | 0.32 | **2.43** | 0 | 0.3 of 4 |

### How far it goes

| Traffic | Gates in us-east | Calls a second | Thousand a CPU-second | First try: first 10 s; warm | A gate of us-east: µs a call; p50 and p99 in ms |
|---|---|---|---|---|---|
| `plans` | 2 | 2M | 209 | 98.7%; 99.95% | 3.0; 1.6 and 3.0, on the quiet one |
| `plans`, in steps | 2 | 5M | 271 | 99.96% | 2.8; 2.7 and 14, on the better one |
| The next step | 2 | 6M | 275 | **98.6%** | It sheds, at 1.15M a second. |
| `plans`, over HTTP | 2 | 1M | 48 | Not judged | 18. Generator and gate filled the machine at 200,000 a second, and 409,000 calls got no answer. |
| `plans` | 8, with loans | 2M | 143 | 98.3%; 99.94% | 8.2; 2.3 and **23** |
| `plans` | 38, with owners | 5.85M | 108 | 90.7%; 99.63% | 10.8; **6.6 and 106** |
| `plans` | 38 fronts, before 2 | 5.85M | 91 | 83.5%; **93.2%** | 12.4; **19 and 211** |
| Price list | 2 | 2M | 111 | **88.0%; 99.46%** | 5.8; 2.1 and 6.9 |
| Price list | 38, with owners | 5.85M | 67 | **55.4%; 83.8%** | 17; **93** and late |

The larger regions had 100,000 calls a second at each gate. In a region of two, a gate with that rate took 5.6 µs, and had a p99 of 3.3 to 6.1 ms. The last row's machines were full, with generator and tunnels taking nearly half.

- **Any gate may wait for any other.** Among 38, only 7% of calls hopped, yet 54% took over 5 ms. A turn's calls are answered together, so each turn waits for the slowest of its owners.
- **Sending every charge to two gates is worse.** They answered 1.6M charges a second each, on 2.5 cores, but 6.6% of the fronts' calls got `quota_unavailable`.
- **With the price list on 38 gates, a tenth of calls waited for a neighbour,** and each gate sent 26,000 records a second.

| At the peak, with the price list and no clumps | First try, in the whole cluster | What was seen |
|---|---|---|
| The first 10 s | 86.8% | 1.4M `overloaded` and 0.9M `quota_unavailable` |
| One of us-east's two gates is killed | 99.3% for 5 s, and under 99.8% for 15 | The other took 800,000 a second, and shed 126,000. A restart took about 10 s. |
| The keeper of us-west is killed | 99.6% for 6 s | 43,000 `quota_unavailable` |

## Where the CPU of `plans` goes

These are single profiles on 12 cores of a busy machine, with all tenants and rules but 4M keys, in cores. The last two columns are fitted. **Half of the cost at full rate does not follow the rate.**

| | 1,000 a second | 300,000 | 900,000 | Fixed | ns a call |
|---|---|---|---|---|---|
| Gates: deciding | 0.05 | 0.95 | 1.81 | 0.52 | 1,430 |
| Sockets | 0.13 | 0.48 | 0.51 | 0.47 | 40 |
| Go's scheduler | 0.31 | 0.32 | 0.29 | 0.30 | |
| Quota's holder | 0.12 | 0.56 | 0.59 | 0.55 | 45 |
| Loans | 0 | 0.13 | 0.30 | 0.04 | 295 |
| Feed and sessions | 0.30 | 0.33 | 0.25 | 0.29 | |
| Proofs, usage, huge pages, collections | 0.14 | 0.12 | 0.14 | 0.13 | |
| Keepers: the log | 0.31 | 0.30 | 0.28 | 0.29 | |
| Applying and admin | 0.23 | 0.28 | 0.23 | 0.25 | |
| Compactions | 0.15 | 0.11 | 0.09 | 0.10 | |
| Quota | 0.05 | 0.34 | 0.21 | 0.28 | |
| Scheduler, proofs and usage | 0.33 | 0.30 | 0.28 | 0.29 | |
| **All** | **2.12** | **4.21** | **4.98** | **3.5** | **1,810** |

At 900,000 a second, deciding takes 420 ns to charge, 330 for rules, 280 for lookups, 280 for other policy, 170 to decode, 170 for counting and glue, 130 for hashes, 120 to encode and 120 to validate.
