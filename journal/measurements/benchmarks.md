# The benchmark's runs, commit by commit

**This page decides nothing.** It keeps every run of the full-size benchmarks up to 9274389, with the commit that each measured, so that later figures can be compared with them.
[docs/performance.md](../../docs/performance.md) has the latest figures, and says what the words mean.

The first two sections measure the second design of quota. The sections from "Method" to "What stood in the way" measure d044d1e and a5a4509, which had the first design.
The last section was measured on separate machines, and [its own page](ten-million.md) names its commits.

## df0235c beside 85b82f1

The lab of df0235c drove both commits in turn, on a virtual 32-core AMD EPYC that ran nothing else. Each commit had its own seeded data, and each run a new seed for its traffic.
No run is left out. A later commit [has been compared with 85b82f1](../measurements/performance-until-c367350c.md#steady-beside-the-first-design) on less data, and had lost this gain.

    bin/tollgate-lab run steady --duration 40s --warm-up 15s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate

Each latency is the worst region's. The figures for quota leave out the first 15 s.

| `steady`, in the order run | 85b82f1 | df0235c | 85b82f1 | df0235c | 85b82f1 | df0235c |
|---|---|---|---|---|---|---|
| Decisions a second | 1,999,881 | 2,000,085 | 2,000,008 | 1,999,923 | 2,000,002 | 2,000,141 |
| Decisions a CPU-second | 139,871 | 258,409 | 144,883 | 245,043 | 160,765 | 263,601 |
| p50, ms | 1.05 | 1.52 | 1.14 | 1.57 | 0.94 | 1.51 |
| p99, ms | 3.26 | 3.42 | 4.77 | 3.79 | 2.49 | 3.23 |
| p99.9, ms | 12.0 | 6.81 | 9.21 | 7.71 | 6.56 | 11.6 |
| The floor's p99.9, ms | 4.42 | 3.02 | 7.65 | 3.66 | 2.78 | 2.56 |
| The bar on p99.9, which follows the floor | **missed** | **missed** | met | **missed** | **missed** | **missed** |
| The machine's pauses, and the longest | 1; 4 ms | 0 | 20; 6 ms | 0 | 0 | 1; 4 ms |
| Within-limit calls allowed first time | 99.893% | 99.914% | 99.893% | 99.914% | 99.894% | 99.901% |
| Decisions that waited | 0.020% | 0.000% | 0.022% | 0.000% | 0.022% | 0.000% |
| Quota's records a second, inside regions | 191,100 | 0 | 169,100 | 0 | 169,100 | 0 |
| The same, in the log | 8,312 | 726 | 8,931 | 948 | 8,862 | 940 |
| All bytes between regions, MiB a second | 4.2 | 2.8 | 4.3 | 2.9 | 4.3 | 2.9 |
| Cores: Tollgate, and the lab | 14.3, 5.8 | 7.7, 4.2 | 13.8, 5.7 | 8.2, 4.4 | 12.4, 5.0 | 7.6, 4.1 |
| Memory in GiB: a gate, a keeper | 2.22, 1.09 | 1.89, 1.18 | 2.22, 1.11 | 1.85, 1.21 | 2.20, 1.13 | 1.88, 1.19 |

All six runs count, and broke no promise. The aim of twice the decisions a CPU-second is missed, and the median call takes about half a millisecond longer than it did.

The next runs are all of df0235c, with the same data and flags. They have two gates a region, except for the last.

| | `plans` | `plans` | `plans` | `plans-clumps` | `plans --affinity` | `plans --gates 4` |
|---|---|---|---|---|---|---|
| Decisions a second, of 2M offered | 1,630,250 | 1,959,784 | 1,590,813 | 1,579,146 | 1,544,134 | 1,548,116 |
| Decisions a CPU-second | 86,441 | 119,168 | 82,277 | 83,245 | 80,329 | 74,727 |
| p50, ms (p99 and p99.9 were late in every run) | 152 | 2.72 | 108 | 179 | 101 | 3,600 |
| Late calls, in the worst region | 24% | 5.2% | 37% | 40% | 39% | 30% |
| The floor's p99.9, ms | 30 | 9.3 | 15 | 19 | 13 | 109 |
| The machine's pauses, and the longest | 69; 9 ms | 0 | 0 | 19; 10 ms | 0 | 16; 8 ms |
| Calls for which the generator was behind | 68% | 3.6% | 50% | 65% | 27% | 72% |
| Within-limit calls allowed first time | 13.0% | 65.2% | 19.0% | 15.7% | 31.8% | 9.5% |
| Of what a central counter allows | 6.7% | 60.8% | 10.9% | 10.1% | 23.4% | 1.5% |
| Calls answered `stale` | 4.6M | 488,000 | 4.7M | 5.4M | 3.2M | 6.1M |
| Decisions that waited | 15% | 3.0% | 15% | 16% | 15% | 26% |
| Quota's records a second, inside regions | 33,800 | 116,300 | 12,030 | 40,320 | 29,510 | 37,840 |
| The same, in the log | 0 | 315 | 1 | 2 | 945 | 1 |
| Quota's KiB a second between regions | 0 | 645 | 0 | 1.3 | 299 | 4.2 |
| Cores: Tollgate, and the lab | 18.9, 5.4 | 16.5, 5.8 | 19.3, 5.2 | 19.0, 5.4 | 19.2, 5.5 | 20.7, 4.8 |
| Memory in GiB: a gate, a keeper | 2.08, 1.21 | 1.99, 1.25 | 2.06, 1.22 | 2.02, 1.22 | 2.02, 1.20 | 2.00, 1.24 |

**None of these runs counts,** and the first broke the promise Local, with one violation. Gates answered `stale` although no fault was injected, and three of the runs failed on a machine that never paused.
Quota's few records are what an overloaded cluster managed, so they do not show that the bars on its cost are met.
[85b82f1 could not run `plans` either](baseline.md): it decided 884,000 calls a second, and allowed 31.8% of what a central counter would, which is more than five of these runs did.

## `plans` at 9274389

The collapse above looks like the one that [100 gates had](ten-million.md): calls queued on the holder's lock ahead of the feed, so gates lost their leases.
We did not trace it here, but it is gone in these runs, which came after that fix. They have the same flags, two gates a region and no broken promise.
The first two had a machine to themselves. The last two ran on a 32-core Xeon that was otherwise idle, and the third was profiled for 5 s.

| | `plans` | `plans` | `plans` | `plans-clumps` |
|---|---|---|---|---|
| Decisions a second | 2.00M | 2.00M | 2.00M | 2.00M |
| Decisions a CPU-second | 129,701 | 136,639 | 132,619 | 112,911 |
| p99.9, and the floor's, ms | 108, 9.7 | 50, 8.3 | 59, 8.5 | 177, 12 |
| Of what a central counter allows, after the first 15 s | 99.935% | 99.937% | 99.937% | 97.77% |
| Within-limit calls allowed first time | 99.58% | 99.60% | 99.60% | 96.73% |
| What tenants over their limit got of it | 91.4% | 91.8% | 91.8% | 76.3% |
| Decisions that waited | 0.27% | 0.27% | 0.27% | 1.6% |
| Quota's records a second: inside regions, and in the log | 183,100, 246 | 182,800, 247 | 182,900, 265 | 405,900, 4,814 |
| Quota's MiB a second between regions | 1.2 | 1.2 | 1.2 | 1.6 |

**None of these runs counts,** since that takes 99.8% first time and 95% for tenants over their limit. A CPU-second decides about half as many calls as on `steady`.

## Method, at d044d1e and a5a4509

    make bench FLAGS='--duration 40s --data /tmp/seeded'

That runs `steady` in [the lab](../../docs/lab.md) at full size: five regions with round trips of 60 to 150 ms, 40M keys, 120,000 tenants,
300,000 rules, 5M sessions, 5,500 new ones a second with bursts of 25,000, 50 changes a second, and 2M skewed calls a second
over the batch stream. Load is open loop, each call is timed from when it was due, a 503 or a timeout is *late*, and every
answer is checked afterwards. A server that does nothing is measured in the same run, as the machine's *floor*.
The lab keeps the keepers on a quarter of the cores.

A run **counts** only if no promise was broken, 99.8% of within-limit calls were allowed first time, and tenants over their
limit got 95% of it. Limiting everybody would keep every promise.

| Machine | |
|---|---|
| **One** | A virtual AMD EPYC with 32 cores and 125 GiB. It ran all five regions, their network and the load, and nothing else, but its host had other guests. |
| **Many** | A virtual machine of 8 cores for each keeper and each gate, with a generator beside each gate. A round trip inside a region took about 1 ms, and a host sometimes took a core away. See [scale.md](scale.md#again-at-a5a4509). |
| **Shared** | A virtual 32-core Xeon that was doing other work too. |

The commit d044d1e differs from a5a4509 only in which HTTP connection a full gate closes. The benchmark was run at both, and none of the runs is left out.
The events, and all on Many, were run only at a5a4509.
Each had a new seed for its traffic and changes. The data was seeded once a sitting and copied for each run. So that it could serve every scenario, each was given the named tenants
of the others, idle, which is about 11,000 more keys. `region-dies` had the usual 5M sessions for its 1M, a fifth of them made in the region that dies.

## The baseline beside d044d1e and a5a4509

The baseline is [a73cbf8](baseline.md), the first commit that did the whole job. At each of the two later commits, there were six runs of 40 s, the baseline and it in turn, and then one of five minutes.
Each ran its own lab. The later lab has a cheaper generator and keeps the keepers apart, so **a part of the gain in latency is the lab's**: see the floor. Latencies are the worst region's.

| | Decisions a second | A CPU-second | p50 | p99 | p99.9 | The floor's | Within-limit calls allowed | Share of an exceeded limit | Cores that the host took | Counts? | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Baseline | 187,726 | 29,522 | late | late | late | 741 ms | 11.5% | 15.6% | **18.5** | no | 598494721834 |
| d044d1e | 1,999,863 | 153,234 | 5.8 ms | 62 ms | 153 ms | 53 ms | 99.87% | 98.2% | **9.3** | yes | 832932587277 |
| Baseline | 603,920 | 48,618 | late | late | late | 132 ms | 30.2% | 49.6% | **10.3** | no | 780458186702 |
| d044d1e | 1,607,253 | 140,160 | 385 ms | late | late | 96 ms | 80.1% | 93.9% | **15.4** | **no** | 906804180749 |
| Baseline | 1,290,119 | 67,445 | 106 ms | late | late | 32 ms | 64.5% | 94.9% | 0.02 | no | 480863179187 |
| d044d1e | 1,999,897 | 162,785 | 0.94 ms | 2.7 ms | 5.1 ms | 3.3 ms | 99.89% | 98.3% | 0.02 | yes | 809553431475 |
| **d044d1e, 5 minutes** | 1,999,894 | 178,230 | 0.94 ms | 2.7 ms | 5.3 ms | 3.4 ms | 99.92% | 98.5% | 0.11 | yes | 620511937294 |
| Baseline | 1,277,027 | 65,982 | 106 ms | late | late | 33 ms | 63.8% | 94.8% | 0.10 | no | 373771942566 |
| a5a4509 | 1,999,938 | 157,929 | 0.94 ms | 2.6 ms | 8.6 ms | 2.5 ms | 99.89% | 98.2% | 0.02 | yes | 289387941497 |
| Baseline | 1,402,759 | 71,188 | 104 ms | late | late | 21 ms | 70.1% | 96.2% | 0.02 | no | 776118768439 |
| a5a4509 | 2,000,105 | 161,253 | 0.94 ms | 2.6 ms | 6.4 ms | 2.6 ms | 99.89% | 98.3% | 0.02 | yes | 769660877812 |
| Baseline | 1,195,199 | 61,824 | 107 ms | late | late | 20 ms | 59.7% | 92.5% | 0.04 | no | 857013719464 |
| a5a4509 | 1,999,829 | 150,484 | 0.98 ms | 2.9 ms | 8.5 ms | 3.8 ms | 99.89% | 98.2% | 0.10 | yes | 382840049113 |
| **a5a4509, 5 minutes** | 1,999,931 | 171,822 | 0.97 ms | 2.9 ms | 5.8 ms | 3.7 ms | 99.92% | 98.5% | 0.06 | yes | 701664816468 |

No answer was wrong in any of them. In the first four the host took from 9 to 18 of the 32 cores, so they show what starvation does, and are no comparison:
in the fourth, a fifth of the calls were late and 9,647 were `stale`. By the medians of the other short runs, a CPU-second decides 2.4 times as many calls as it did.
The baseline queues calls for 100 ms, which the verifier cannot tell from a wait on another region, so it broke Local each time. The later commits broke no promise.
A run of 40 s plays the whole scenario faster, so its bursts of sessions are shorter.

![p99 in each second of the six runs](three-runs.svg)

The five-minute run is the command above without `--duration`. At d044d1e its gates took 8.5 cores, its keepers 2.7 and the lab 5.1. The charts' points are rounded, by up to a tenth.

![p99 and p99.9 in each second of five minutes](five-minutes.svg)

## Every bar, at d044d1e and a5a4509

| What | Bar | Seen | | Where and how |
|---|---|---|---|---|
| One machine, the stream | 2M a second for 5 minutes | 1,999,894, with 0.004% late; the run counts | met | One, at d044d1e: `make bench` |
| | p99.9 under 5 ms | 4.38, 4.48, 4.73, 5.18 and 5.34 ms; the floor 3.4. At a5a4509, 4.83 to 5.79 | **missed** in two regions, both times | The same run |
| Separate machines, plain HTTP | 2M a second | 1,999,920 for 5 minutes on 20 gates, 99.91% allowed first time; the run counts | met | Many, at a5a4509: `steady --protocol http`, [in parts](../../lab/README.md#from-several-machines) (seed 715729942487) |
| | p99.9 under 5 ms | 4.38, 4.77, 6.17, 6.62 and 7.52 ms; the floor 3.1 | **missed** in three regions | The same run |
| Plain HTTP, decisions a CPU-second | nginx's, and the aim 1.5 times | 46,680 against 68,590: 0.68. At a5a4509, on 17 cores, 0.75, and 0.50 at 200,000 a second | **missed** | Shared, at d044d1e, on 26 cores: `make compare FLAGS='--rate 350000'` |
| | Redis's | 46,680 against 52,890, though Redis fell behind. At a5a4509 and 200,000 a second, where it kept up, 37,010 against 67,810: 0.55 | **missed** | The same runs |
| The storm | Its own bars | No allow 100 ms after the revocation, none stale, 99.90% of the others allowed first time; the run counts | met | One: `tollgate-lab run revocation-storm` (seed 235405827943) |
| | The others' p99.9 under 5 ms | 8.5 ms; the floor 4.5 | **missed** | The same run |
| The hot tenant | Its own bars | It got 100% of its limit, and 99.91% of the others were allowed first time; the run counts | met | One: `tollgate-lab run hot-tenant` (seed 195931795708) |
| | The others' p99.9 under 5 ms | 4.73 ms; the floor 2.4. An earlier run, at f123551, had 11.8 | met, once | The same run |
| A region's death | Its own bars | The tenant got 96.0% of its worst minute and 99.9% of later ones, none stale elsewhere, and changes paused for 303 ms at most; the run counts | met | One: `tollgate-lab run region-dies` (seed 473332976067) |
| | Deciding again 20 s after it returns | 21.6 s | **missed** | The same run |
| | The others' p99.9 under 5 ms | 9.9 to 12.7 ms; the floor 6.2. The host took 1.0 core, and at worst 7.8 | **missed** | The same run |
| The slowest moments | p99 under 5 ms in every second | In us-east and eu-west, over it in 60 seconds of 120, and 15 ms in the worst: [below](#the-slowest-moments). In five minutes of `steady`, over it in 16, and 15 ms in the worst | **missed** | One: `tollgate-lab run lab/scenarios/scale/slowest.yaml` (seed 784960654870) |
| A tenant with 50,000 rules | 3 times the cost of 3 | 612 against 272 ns: 2.3. [Earlier](../decisions/rule-compiler.md), on Shared, 2.7 | met | Many, at a5a4509: `go test ./internal/policy -run xxx -bench 'Decide\|Rule'` |
| Memory | A gate 3 GiB, a keeper 2 GiB | At most 2.37 and 1.23 GiB over the five minutes, 2.36 and 1.88 under faults, and a gate 2.53 when starved | met | One |
| | Flat over 30 minutes | From minute 6 to 30 the largest gate went from 2,185 to 2,202 MiB; the largest keeper rose from 1,195 to 1,282 by minute 21, and ended at 1,285. All 3.6 billion answers were verified, and the run counts | met | Many, at a5a4509: `lab/scenarios/scale/soak.yaml` (seed 986476092905) |
| A new gate, to ready | 20 s | 14.1 s, at 2M a second | met | One: `slowest.yaml` |
| | | 7.7 and 9.4 s, in two regions, at 2M a second | met | Many, at a5a4509: `lab/scenarios/scale/renewal.yaml` (seed 202182047514) |
| A keeper, from an empty disk to voting | 120 s | 38 s at 2M a second | met | The same run |
| Importing 40M keys | 10 minutes, revocations under 1 s, no gate stale | 150 to 162 s, the slowest revocation 336 to 517 ms, no gate stale; no traffic beside it. On Many, at a5a4509, 138 s and 716 ms; on `harsh`, 224 s and **1.37 s** | met | One: the three seedings |
| Acknowledging, at 25,000 sessions a second | p99 under 400 ms | Changes 340 ms and sessions 338, over the five minutes and their three bursts. On Many, at a5a4509, 278 to 350 and 274 to 355 by region, for clients in the region that they asked | met | One: the five-minute run. Many: `renewal.yaml` |
| 100 gates | Promises and admission hold | All held; 99.89% first time, 98.2% of limits | met | Many, at a5a4509: `lab/scenarios/scale/hundred-gates.yaml` (seed 481516) |
| | Bytes between regions do not grow | 800 KB a second, against 786 with 10 gates | **missed** by 1.7%, in one pair of runs | The same, and with `--gates 2` |
| From 1 to 4 gate machines a region | 90% of linear | 105%. Both kept up at 220,000 a second for each gate, which on 20 is 4.4M, and both began to fall behind at 280,000 | met | Many, at a5a4509: `lab/scenarios/scale/stairs.yaml` |

Every promise held in each of these runs on One, and in each on Many, which are in [scale.md](scale.md#again-at-a5a4509). Earlier comparisons are in [http-server.md](../decisions/http-server.md).

### The slowest moments

The worst second's p99, in the two regions where nothing died:

| Tables grow | 10,000 keys are revoked | Sessions expire | The leader dies | A minute turns | A gate dies and takes a snapshot | A keeper does |
|---|---|---|---|---|---|---|
| 13 ms | 4 ms | 8 ms | 7 ms | 8 ms | 8 ms | 13 ms |

In the other three, over 1% of calls were late for 15 seconds while a region's only gate was away, and for ten of the 20 after a region's only keeper was wiped.
In all, 89,000 of their calls got `retry` or no answer. Changes took 3.3 s at p99, since a keeper that is catching up holds an edit until the lab gives up on it, after 3 s.

## What stood in the way, at d044d1e

- **The tail on one machine,** and with it the events and the slowest moments. On a quiet host the floor takes 2.4 to 4.5 ms of the 5. On top of that come single seconds with a p99 of 10 to 25 ms,
  and one or two decide a short run. Most touch several gates at once. Of those at one gate, the largest that we [traced](../decisions/tail.md#at-full-size-on-a-host-that-took-nothing) was a collection.
  On Shared, while nothing else was busy, the floor was 1.3 ms and one run of 100 s had 3.5.
- **The host.** With a core taken, the floor itself was at 6.2 ms.
- **A region that returns** takes 7 s longer than a gate alone. Its keeper opens its disk and catches up, and the gate then leaves a distant snapshot for that keeper's.
- **The tail on separate machines** is over the bar in an ordinary second, not only in stalls. The floor takes 3 ms of the 5. And with several gates in a region, 1.9% of decisions wait for
  the keeper, so p99.9 is about the 95th percentile of that trip, which there began at 1 ms. The worst regions were the one with eight gates, and the one whose keeper's host took 1.3 cores.
- **nginx and Redis.** In an earlier run the gates alone took as much as nginx, and the five keepers' 2.2 cores were the gap. About half of that is quota and half [waking up](../superseded/keepers-time.md).
  It grows far more slowly than the rate, but one machine cannot send enough HTTP to spread it thin.
- **A new gate** waits for the network. A snapshot is 790 MB, so the bar needs 40 MB/s. Many gave about twice that this time, and once only 34. Eight gates that started together on one keeper took 24 s.
- **Bytes between regions** grew by 6 to 8% from 10 gates to 100, as keepers told each other of their gates. That is [mended](../decisions/feed.md#bytes-that-grew-with-gates). The 1.7% that is left may be the 8% more moves of quota, or chance.

## Ten million a second

With affinity, 100 gates of four cores decided 10M calls a second for two minutes, and no answer was wrong. That is `lab/scenarios/scale/ten-million.yaml`, on virtual machines with a generator beside each gate.
[The journal](ten-million.md) has the method, the commits and what broke. Figures are of one run each, after a warm-up.

| What | Bar | Seen | |
|---|---|---|---|
| 100 gates, with affinity | 10M a second for two minutes | 10,000,121 | met |
| | The run counts | 99.91% allowed first time, but 91.1% of an exceeded limit | **missed** |
| | Decisions a CPU-second within 20% of ten gates' | 254,500 against 235,500. The slowest single gate had 186,000 | met over all gates |
| | p99.9 under 10.2 ms, since the floor was 6.8 | 12.3 to 18.4 ms | **missed** |
| 100 gates, without affinity | | 92.5% allowed first time, p99.9 156 to 176 ms, and Local was broken | **overloaded** |
| Keepers | Under half of their cores | 1.1 of 8 at most | met |
| Bytes between regions | Do not follow gates | 4.5 MB a second, against 2.3 with a tenth of the gates and calls | **missed** |
| Log entries for quota | Likewise | 98 a second, against 42 | grew less than threefold |
| Plain HTTP, 2M a second on 20 gates | The same bar on the tail | The rate was kept, but the generators fell behind on four cores | not measured |
| The busiest region loses power, at 2M a second | None `stale` elsewhere, and its sessions are honoured | So it was | met |
| | The others keep the bar on the tail | The nearest region took all of its calls, and shed 1.4M in 12 s | **missed** |
| | Deciding 12 s after the power returns | All ready by 8.2 s, but one gate's first decision came at 12.3 s | **missed** by one gate |
| Every node restarts in turn, at 2M a second | No call fails behind nginx | None of 790,000, sent beside the load | met |
| | 99.8% allowed first time | 99.799%, with a client that never sends a call again | **missed** |

A cluster that has never seen its tenants needs about a minute to learn their homes and routes. When 10M a second arrived at once, it allowed 57% of what it should have in the first ten seconds, and broke Local.
So move traffic onto a new cluster in steps.

## e77b1c6 beside 320b781

**On `plans`, e77b1c6 decides 2M calls a second with no wrong answer, but it misses the goal for the tail, and its runs do not count.** Tenants over their limit got 94.1 to 94.9% of it, where 95% is needed.

The lab of e77b1c6 drove that commit and an earlier one, 320b781, in turn, on a virtual AMD EPYC with 32 cores. The machine ran nothing else, but its host was shared. No run is left out.

```sh
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate
```

| `plans`, in the order run | 320b781 | **e77b1c6** | 320b781 | **e77b1c6** | 320b781 | **e77b1c6** |
|---|---|---|---|---|---|---|
| Decisions a second | 2.00M | 2.00M | 2.00M | 2.00M | 2.00M | 2.00M |
| **The whole run, from a cold start** | | | | | | |
| Decisions a CPU-second, of all nodes | 134,400 | 129,900 | 130,400 | 122,700 | 127,700 | 124,400 |
| p99.9 in the worst region, ms | 66.6 | 16.8 | 109 | 62.7 | late | 66.6 |
| The floor's p99.9, ms | 9.6 | 7.65 | 10.4 | 10.6 | 12.2 | 10.4 |
| Within-limit calls allowed first time | 99.593% | 99.556% | 99.552% | 99.554% | 99.313% | 99.562% |
| What tenants over their limit got of it | 91.7% | 91.8% | 91.8% | 91.3% | 91.1% | 91.7% |
| **Warm, after 20 s** | | | | | | |
| Decisions a CPU-second | 148,900 | 144,400 | 141,300 | 135,000 | 138,400 | 136,000 |
| p50, ms | 1.92 | 1.15 | 2.13 | 2.03 | 2.91 | 1.99 |
| p99.9, ms | 6.78 | 5.98 | 10.4 | 12.8 | 17.9 | 14.8 |
| The floor's p99.9, ms | 3.76 | 3.65 | 4.73 | 5.95 | 7.77 | 5.98 |
| Within-limit calls allowed first time | 99.944% | 99.934% | 99.945% | 99.933% | 99.944% | 99.935% |
| What tenants over their limit got of it | 95.01% | 94.41% | 94.74% | 94.14% | 94.75% | 94.87% |
| Calls allowed, of what a central counter allows | 99.937% | 99.926% | 99.937% | 99.925% | 99.936% | 99.928% |
| **The verdict** | | | | | | |
| Does the run count? | Yes | No | No | No | No | No |
| Wrong answers; `stale` answers | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Pauses of the machine | 1 | 0 | 1 | 10 | 22 | 12 |
| Calls for which the generator was behind | 3.0% | 1.6% | 4.1% | 8.2% | 11.6% | 8.1% |

The host grew busier during the last three runs, and the floor rose with it. Even so, all six runs miss [the lab's bars on p99.9](../../lab/scenario/README.md#figures), which follow the floor, both warm and whole.
The closest was the first run of e77b1c6, with 5.98 ms against a bar of 5.65 when warm, and 16.8 against 15.3 for the whole run.

Between the two commits, gates began to [borrow units from each other](../superseded/loans.md), and usage and other features were added. The tail of the whole run was shorter in each pair of runs, but the warm tail
shows no clear change. The median of decisions a CPU-second fell by 4 to 5%. In the last run of 320b781, gates shed 30,722 calls as `overloaded`, which is why its p99.9 is late.
At e77b1c6 a gate used 1.9 GiB of memory and a keeper 1.3.

## 5cb2257 beside 85b82f1

**On `steady`, 5cb2257 is no faster than 85b82f1,** the last commit of the first design of quota. By the medians, it decides 1.01 times as many calls a CPU-second over a whole run, and 0.86 times as many when warm.
An earlier commit, df0235c, [decided 1.78 times as many](benchmarks.md#df0235c-beside-85b82f1) at full size. [The journal](where-the-cpu-went.md) traces the loss, and some of it has since been won back.

These runs have the full rate and all tenants and rules, **but only 1M keys and 100,000 sessions,** so do not compare them with runs at full size. The lab of 5cb2257 drove both commits, on the same kind of machine.

```sh
sed 's/keys: 40M/keys: 1M/; s/sessions: 5M/sessions: 100k/' lab/scenarios/steady.yaml > /tmp/steady.yaml
bin/tollgate-lab run /tmp/steady.yaml --duration 30s --warm-up 15s --promises-only --data /tmp/small-COMMIT --binary COMMIT/bin/tollgate
```

| `steady`, in the order run | 85b82f1 | **5cb2257** | 85b82f1 | **5cb2257** | 85b82f1 | **5cb2257** |
|---|---|---|---|---|---|---|
| **The whole run** | | | | | | |
| Decisions a CPU-second, of all nodes | 150,700 | 157,500 | 156,200 | 154,400 | 176,300 | 168,900 |
| p99.9 in the worst region, ms | 34.0 | 20.6 | 11.3 | 8.83 | 7.07 | 14.8 |
| The floor's p99.9, ms | 9.34 | 4.58 | 6.08 | 3.87 | 2.73 | 3.85 |
| **Warm, after 15 s** | | | | | | |
| Decisions a CPU-second | 161,900 | 146,700 | 169,900 | 146,300 | 199,100 | 152,900 |
| p99.9, ms | 45.1 | 7.74 | 14.1 | 9.28 | 10.4 | 6.62 |
| The floor's p99.9, ms | 12.2 | 4.7 | 8.16 | 3.84 | 2.51 | 4.29 |
| Within-limit calls allowed first time | 99.946% | 99.943% | 99.946% | 99.917% | 99.944% | 99.944% |
| What tenants over their limit got of it | 98.3% | 98.2% | 98.1% | 97.7% | 98.2% | 98.1% |
| Calls allowed, of what a central counter allows | 99.887% | 99.883% | 99.885% | 99.854% | 99.882% | 99.885% |

All six runs decided 2.00M calls a second, count, and had no wrong or `stale` answer. All six miss the bar on p99.9. The warm tail was shorter at 5cb2257 in each pair, but in two of them so was the floor.
