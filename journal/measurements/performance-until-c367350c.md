# Benchmarks up to c367350c

This page only records measurements. It was the manual's page on performance until that was cut down to [the latest figures](../../docs/performance.md). Its idea of cells, at the end, was not taken up.

<!-- tollgate-lab summary writes from here -->

| Run | 1. `plans` | 2. `plans-clumps` | 3. `steady` |
|---|---|---|---|
| Commit | afb8471 | afb8471 | afb8471 |
| Size | 2% of full, for 40 s | 2% of full, for 40 s | 2% of full, for 40 s |
| Decisions a second | 39.99k (40.03k) | 39.93k (40.05k) | 40.01k (40.04k) |
| Decisions a CPU-second, of all nodes | 17.62k (18.54k) | 13.35k (13.34k) | 26.38k (27.2k) |
| p50, in the worst region | 0.539 ms (0.535 ms) | 0.551 ms (0.539 ms) | 0.527 ms (0.523 ms) |
| p99 | 1.66 ms (1.38 ms) | 2.86 ms (1.57 ms) | 1.66 ms (1.83 ms) |
| p99.9 | 4.58 ms (3.74 ms) | 7.2 ms (4.09 ms) | 4.42 ms (4.77 ms) |
| p99.9 of a server that does nothing | 3.79 ms | 4.93 ms | 3.5 ms |
| Calls with a 503 or no answer | 0.004% (0.004%) | 0.004% (0.004%) | 0.005% (0.004%) |
| Within-limit calls allowed first time | 99.893% (99.911%) | 97.941% (98.181%) | 99.929% (99.955%) |
| What tenants over their limit got of it | 96.720% (96.750%) | 91.527% (92.258%) | 97.782% (98.482%) |
| Calls allowed after the warm-up, of what a central counter allows | 99.906% | 98.008% | 99.925% |
| Memory of a gate | 162.1 MiB | 153.2 MiB | 152.4 MiB |
| Memory of a keeper | 197.7 MiB | 205.1 MiB | 197.4 MiB |
| Does the run count? | yes | no | yes |
| Promises broken | none | none | none |

A figure in brackets leaves out the warm-up. The one before it is of the whole run, from a cold start.

Run 1: The generator could not keep up: it came to 0.209% of the calls over 2 ms late, and to one 9.44 ms late. The latencies include that.

Run 2: The generator could not keep up: it came to 0.382% of the calls over 2 ms late, and to one 13.6 ms late. The latencies include that.

Run 3: The generator could not keep up: it came to 0.214% of the calls over 2 ms late, and to one 8.23 ms late. The latencies include that.

![p99.9 in each second, in the worst region](performance.svg)

<!-- to here -->

[One command](#repeating-the-measurements) makes that table and that chart from the runs' reports. Compare only runs of the same size. A small run spreads the nodes' fixed costs over few calls, and does not show the latency of a machine that is full.
Every other figure on this page names the commit at which it was taken, and [the journal](benchmarks.md) keeps the earlier runs in full.

## What is measured

The goal is 2M correct decisions a second on one 32-core machine, with a p99.9 under 5 ms in the worst region. That machine runs five regions, the delays
between them (round trips of 60 to 150 ms), and the load. At full size the cluster holds 40M keys, 120,000 tenants, 300,000 rules and 5M sessions.
It also takes 50 changes and 5,500 new sessions a second, with bursts of 25,000.

| Benchmark | Its traffic |
|---|---|
| `plans` | This is the main one. Every tenant has a limit by the second, and sends 90% of its calls to a home region. Each call goes to either of the region's two gates. |
| `plans-clumps` | The same, but a tenant's calls come about four at a time, as they do from a real client. |
| `steady` | An easier case. Each region has one gate, and most limits are by the minute or the hour. |

- **Calls are sent on schedule,** however slowly the cluster answers, and each is timed from when it was due. A call that gets a 503 or no answer is *late*, which ranks above any latency.
- **Calls go over [the batch stream](../../docs/checks.md#the-batch-stream),** as the Go client sends them. A proxy sends one HTTP request for each call, which [costs several times as much](#over-plain-http).
- **Every answer is checked** afterwards by [the verifier](../../lab/verify/README.md).
- **A server that does nothing** is measured in the same run. Its latency, the *floor*, is what the machine adds by itself.
- **A run counts** only if, after its warm-up, 99.8% of within-limit calls were allowed first time, and tenants over their limit got 95% of it. Without that test, refusing every call would be the fastest way to keep every promise.

## At full size

**On `plans`, d27dae6 decides 2M calls a second with no wrong answer, and its runs count. It misses the goals for the tail and for CPU.** Tenants over their limit got 95.2% of it, which is only just over the 95% that a run needs.
The fixes for correctness since then [cost 7% of CPU, and took that figure to about 95.0%](cost-of-the-fixes.md), so some later runs do not count.

The lab of d27dae6 drove that commit and an earlier one, 320b781, in turn, on a virtual AMD EPYC with 32 cores. The machine ran nothing else, but its host was shared, and busy during the first four runs. No run is left out.

```sh
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate
```

| `plans`, in the order run | 320b781 | **d27dae6** | 320b781 | **d27dae6** | 320b781 | **d27dae6** |
|---|---|---|---|---|---|---|
| Decisions a second | 1.90M | 2.00M | 2.00M | 2.00M | 2.00M | 2.00M |
| **The whole run, from a cold start** | | | | | | |
| Decisions a CPU-second, of all nodes | 137,800 | 129,800 | 131,100 | 129,000 | 141,000 | 139,500 |
| p99.9 in the worst region, ms | late | 31.5 | 104 | 75.3 | 53.2 | 25.0 |
| The floor's p99.9, ms | 114 | 11.0 | 10.9 | 12.0 | 8.57 | 6.08 |
| Within-limit calls allowed first time | 93.989% | 99.610% | 99.567% | 99.598% | 99.601% | 99.609% |
| What tenants over their limit got of it | 91.8% | 92.9% | 91.8% | 92.7% | 91.8% | 92.6% |
| **Warm, after 20 s** | | | | | | |
| Decisions a CPU-second | 153,200 | 145,700 | 143,900 | 143,700 | 160,200 | 162,900 |
| p50, ms | 4,060 | 2.81 | 2.75 | 2.42 | 1.78 | 1.82 |
| p99.9, ms | late | 14.8 | 15.9 | 14.2 | 6.08 | 6.08 |
| The floor's p99.9, ms | 50.9 | 7.55 | 8.38 | 5.60 | 3.74 | 3.89 |
| Within-limit calls allowed first time | 99.757% | 99.943% | 99.944% | 99.943% | 99.945% | 99.943% |
| What tenants over their limit got of it | 92.99% | 95.22% | 94.58% | 95.17% | 94.60% | 95.22% |
| Calls allowed, of what a central counter allows | 99.677% | 99.936% | 99.936% | 99.936% | 99.937% | 99.936% |
| **The verdict** | | | | | | |
| Does the run count? | No | Yes | No | Yes | No | Yes |
| Wrong answers; `stale` answers | 0; 1.55M | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Pauses of the machine | 1,719 | 48 | 22 | 57 | 0 | 0 |
| Calls for which the generator was behind | 89% | 7.3% | 6.2% | 10.6% | 2.9% | 1.1% |

The first run says more about the host than about 320b781: the machine was starved, and Local broke too. Only the last pair had a quiet host.
All six runs miss [the lab's bars on p99.9](../../lab/scenario/README.md#figures), which follow the floor, both warm and whole. The closest was the last, with 6.08 ms against a bar of 5.89 when warm, and 25 against 12.2 for the whole run.

Since 320b781, the tail of a cold start has become shorter, and quota sends a third fewer messages between regions. The warm tail and the decisions a CPU-second show no clear change.
At d27dae6 a gate used 1.9 GiB of memory and a keeper 1.3.

`plans-clumps` has not been run at full size at this commit. [The journal](benchmarks.md) has the runs of earlier ones.

## At half the rate, on 16 cores

**At 1M calls a second, `plans` counts and meets both bars on the tail in most runs. It misses the bar on CPU, and so does `steady`.** These runs had 16 cores of a virtual Xeon
whose other 16 were busy. No answer was wrong in any of them. Unless a row says 40M keys, it has all tenants and rules, **but only 1M keys and 100,000 sessions.**

```sh
sed 's/keys: 40M/keys: 1M/; s/sessions: 5M/sessions: 100k/; s/rate: 2M/rate: 1M/; /sessions: 25k/d' lab/scenarios/plans.yaml > /tmp/plans.yaml
bin/tollgate-lab run /tmp/plans.yaml --duration 36s --warm-up 20s --seed 7 --promises-only --data /tmp/small-COMMIT --binary COMMIT/bin/tollgate
```

| | Commit | Warm: thousand decisions a CPU-second | Warm p99.9, ms (the floor's) | The whole run's |
|---|---|---|---|---|
| `plans`, three runs in turn with the next row's | 320b781 | 171, 173, 161 | 4.5 (1.9), 4.4 (2.2), 4.9 (2.5) | 7.6 (4.0), 8.4 (4.8), 8.6 (4.5) |
| `plans` | 16382fe | 174, 176, 170 | 3.4 (1.7), 4.4 (1.8), 3.5 (2.0) | **18** (4.5), **11** (3.6), **20** (4.4) |
| `plans`, with a stall in its first second fixed | 500b811 | 169, 161 | **6.5** (3.1), 3.7 (1.9) | 7.5 (4.4), 7.9 (4.3) |
| `plans`, 40M keys, 40 s | bc416c6 | 177 | 4.6 (1.9) | **16** (5.2) |
| `plans-affinity`, 40M keys, 45 s | bc416c6 | 187 | **5.9** (3.2) | **16** (5.1) |
| `steady`, warm after 15 s | 320b781 | 237 | 3.9 (1.5) | 4.6 (1.6) |
| `steady` | 500b811 | 173 | **5.2** (2.0) | **5.6** (2.2) |
| `steady`, 40M keys, 60 s | bc416c6 | 191 | **5.7** (1.6) | **20** (1.6) |

A bold figure misses its bar. bc416c6 still had the stall in the first second, and also [huge pages under its heap](where-the-cpu-went.md#huge-pages-stall-whoever-touches-them-first), which saved CPU and lengthened the tail.
320b781 was built with today's `leastJournal`. Without that, so few keys make it write checkpoints during the run, which would flatter the later builds. The runs with 40M keys and those of `steady` keep the burst of sessions.
From cold with affinity, no answer was `stale`, Local held, and 0.001% of the calls were late.

Each of the following is one run, with its crowd reduced so that all calls come to 1M a second. The bar is a p99.9 under 5 ms for the traffic that the event does not concern.

| Scenario | Commit | That traffic's p99.9, whole run (the floor's) | What else was seen |
|---|---|---|---|
| `revocation-storm`, 50 s | 16382fe | **5.4** (1.4) | After 15 s, and so through the storm, all calls had 2.8 ms. The last allow came 6 ms after the revocation. |
| `hot-tenant`, 60 s | 500b811 | **5.7** (1.3) | After 15 s all calls had 3.1 ms. The hot tenant got all of its limit. |
| `region-dies`, 75 s, with its 1M sessions | 500b811 | **5.4 to 7.4** (2.1) | No other region answered `stale`. The dead one decided again 5.2 s after it was started. |
| `scale/slowest.yaml`, 120 s | 500b811 | 4.1 and **5.02**, in its two calm regions (2.3) | Its moments are below. |

The first two miss only because of their first seconds: on the traffic of `steady`, a cold start often has a p99.9 of 20 to 30 ms for a second.

| A moment of `slowest.yaml` | The worst second's p99.9 in a region where nothing died, ms |
|---|---|
| A burst of 25,000 sessions a second, as tables grow | **7.0** |
| 10,000 keys are revoked | 4.7 |
| That burst expires | **5.3** |
| The leader dies | **6.8** |
| A minute turns | **5.0** |
| A gate dies | **8.6** |
| A keeper loses its disk | **7.1** |

The floor's p99 was at most 1.7 ms in those seconds, except for 3.6 as the gate died. Most seconds had a p99.9 of 3 to 4 ms, and a few with no event had 7 to 16.
In the regions where something died, more than one call in a thousand was late for 1 to 4 s.

**A gate's memory levels off under edits.** For 62 minutes, five gates took 50 changes, 100 sessions and 2,000 calls a second, on a build shortly before bc416c6. The largest gate rose from 503 MiB to 633 in the first 35 minutes,
and went no higher. The largest keeper was at 945 MiB after 15 minutes, and peaked at 971.

## `steady`, beside the first design

**On `steady` at full size, 008c9a3 decides 1.33 times as many calls a CPU-second as 85b82f1 over a whole run, and 1.17 times as many when warm.** Those are the medians of three runs. 85b82f1 is the last commit of the first design of quota.
An earlier commit, df0235c, [decided 1.78 times as many](benchmarks.md#df0235c-beside-85b82f1). [The journal](where-the-cpu-went.md) traces the loss.

The lab of 008c9a3 drove both commits, on the same kind of machine as for `plans`. Its host was busy during the third, fourth and fifth runs. Two of those are of 85b82f1, so the medians favour the new commit.

```sh
bin/tollgate-lab run steady --duration 30s --warm-up 15s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate
```

| `steady`, in the order run | 85b82f1 | **008c9a3** | 85b82f1 | **008c9a3** | 85b82f1 | **008c9a3** |
|---|---|---|---|---|---|---|
| **The whole run** | | | | | | |
| Decisions a CPU-second, of all nodes | 152,100 | 195,500 | 146,300 | 150,000 | 137,700 | 194,800 |
| p99.9 in the worst region, ms | 16.1 | 8.89 | 48.1 | 22.3 | 11.4 | 16.8 |
| The floor's p99.9, ms | 6.30 | 4.03 | 14.9 | 7.04 | 7.17 | 4.13 |
| **Warm, after 15 s** | | | | | | |
| Decisions a CPU-second | 165,500 | 193,200 | 160,200 | 149,800 | 147,200 | 187,800 |
| p99.9, ms | 19.3 | 6.40 | 51.7 | 12.7 | 9.34 | 6.56 |
| The floor's p99.9, ms | 3.23 | 3.90 | 16.5 | 7.26 | 8.19 | 3.92 |
| Within-limit calls allowed first time | 99.949% | 99.957% | 99.947% | 99.955% | 99.950% | 99.957% |
| What tenants over their limit got of it | 99.0% | 99.1% | 99.2% | 99.0% | 99.1% | 99.2% |
| Calls allowed, of what a central counter allows | 99.902% | 99.921% | 99.901% | 99.920% | 99.906% | 99.921% |

All six runs decided 2.00M calls a second, count, and had no wrong or `stale` answer. All three runs of 008c9a3 miss the bar on p99.9, two of them by under a millisecond when warm.
The two commits were not compared on `plans`, which [85b82f1 cannot keep up with at full size](baseline.md#the-benchmarks-at-full-size).

## What a burst gets

The percentages above are of calls that arrive at an even rate. A tenant that sends many calls at once gets much less on its first try, because its limit is divided among the regions.
A new tenant can send a fifth of a small limit to one region at once, and a tenant in its usual region about half. The other calls get 429 `share_empty`, and pass when
they are retried a second later. [Limits](../../docs/limits.md#what-burst-passes) has the amounts for each size of limit.

## Over plain HTTP

| At d044d1e, 350,000 calls a second on 26 shared cores | Decisions a CPU-second |
|---|---|
| Tollgate: keys, sessions, rules and limits over five regions | 46,680 |
| nginx: a map of keys and `limit_req`, with no state shared between regions | 68,590 |
| Redis: a Lua script that looks up a key and counts. It fell behind at this rate. | 52,890 |

`make compare` [repeats that](../../lab/README.md#beside-nginx-and-redis). On separate machines, at a5a4509, 20 gates decided 2M calls a second over HTTP for five minutes, with a p99.9 of 4.4 to 7.5 ms by region.
That was `steady`. On `plans`, at 802fbb1, they kept the rate, but the generators fell too far behind to measure a tail.

At 500b811, on 16 cores, Tollgate made 0.73 of nginx's figure at 350,000 calls a second: 66,290 a CPU-second against 90,310. That is one run of `compare --scale 0.05 --rate 7e6 --duration 12s`,
so it had a twentieth of the data, the sessions and the changes. At 35,000 a second on ten gates, with 1M keys and all tenants, sessions and changes, the cluster took 4.07 cores, and 85b82f1 took 4.41.
Five idle regions took 0.17 of a core.

At low rates the fixed costs count for most. With 5,500 new sessions and 50 changes a second and almost no calls, five keepers and ten gates took 1.6 cores at 4795748, and five idle regions took 0.2.
A gate spent 16 µs on each of Envoy's calls, beside 0.2 of a core for its upkeep. [The journal](fixed-costs.md) has the profiles.

## On a hundred gates

With [affinity](../superseded/affinity.md), 100 gates of four cores decided 10M calls a second for two minutes, and no answer was wrong. At ca4fd20 the p99.9 was 11 to 20 ms by region, over a floor of 6.
The run does not count, because tenants over their limit got 91% of it. A gate decided 146,000 calls a CPU-second, as it did among ten. Without affinity the same cluster was overloaded.
[The journal](ten-million-again.md) has every run, the method and what broke.

**Later runs on 48 gates count.** At 4.8M calls a second, 39f7f8b allowed 99.96% first time and gave tenants over their limit 96.9% of it, and 33aec2d gave 99.93% and 95.9%. No answer was wrong or `stale`,
and 8 to 9 MB a second passed between regions. The 100 gates have not been run since.

| On 20 gates, at 2M calls a second | What clients saw |
|---|---|
| The busiest region lost its power (802fbb1) | No other region answered `stale`. The nearest took all of its calls, and was overloaded until it returned. Its gates decided again 8 to 11 s after the power came back. |
| Every gate and keeper was restarted in turn (1433f93) | No call failed behind nginx. Of those sent straight to gates and never retried, 99.799% were allowed. |
| The leader's link to one region lost 10% of its packets (5cb2257) | No gate answered `stale`. |

**Move traffic onto a new cluster in steps.** A cluster needs about a minute to learn where each tenant calls. When 10M calls a second arrived at once,
it allowed only 55% of what it should have in the first ten seconds. Many gates also lost their leases for a moment, and 6% of the calls in the first 20 s got `stale`.
On 48 gates, 33aec2d allowed 93% in the first ten seconds and 99.6% in the next ten, and none went `stale`. But 1.6% of the calls in those 20 s took 50 ms or more, mostly on a few starved machines.
On one of those the verifier [still found Local broken](ten-million-again.md#the-cold-start).

## Sizing

The rate decides how many gates you need, and the number of keys decides how large each node is. Run one keeper in each of five regions at any size, and a standby beside it if you want one.
Give every node 4 cores.

| Calls a second, in all regions | Gates in all | In a region with 40% of the calls | Affinity |
|---|---|---|---|
| Up to 500,000 | 10, so that each region can lose one | 2 | Not needed |
| 1M | 12 | 4 | Not needed |
| 2M | 20 | 8 | Not needed |
| 10M | 100 | 40 | Required |

| Keys, sessions and tenants | A gate: memory, disk | A keeper: memory, disk |
|---|---|---|
| 4M, 500,000 and 12,000 | 1 GiB, 1 GB | 2 GiB, 10 GB |
| 16M, 2M and 48,000 | 2 GiB, 2 GB | 2 GiB, 10 GB |
| 40M, 5M and 120,000 | 4 GiB, 4 GB | 4 GiB, 20 GB |

For other proportions, a gate uses about 100 MiB, and 31 bytes for each key, 52 for each session and 2 KB for each tenant with a limit and a few rules. Give it twice that.
[Ten times the data](#ten-times-the-data) has what the nodes used at each size.

The numbers of gates come from these runs on [separate machines](ten-million-again.md), at full size, with every tenant on a plan by the second. Each gate took 100,000 calls a second.
Gates had four cores, or eight for plain HTTP, and keepers had four or eight.

| Calls a second | Gates in all; in the busiest region | Affinity | Cores that a gate used | Cores that the busiest keeper used |
|---|---|---|---|---|
| 1M, over the stream | 10; 4 | with | 0.7 | 0.8 |
| 2M, over the stream | 20; 8 | without | 1.0 | 0.8 |
| 2M, over plain HTTP | 20; 8 | with | 1.9 | 0.7 |
| 10M, over the stream | 100; 40 | **required** | 0.7 | 1.8 |

- **Plan for 100,000 calls a second at a gate.** That leaves most of it idle, and the room is needed. A cold start took about 1.6 cores, and gates that went suddenly to 300,000 a second without affinity shed calls for as long as that lasted.
- **Give each region the gates for the calls that would fail over to it,** or have your load balancer spread a lost region's calls over all the others.
- **Use [affinity](../superseded/affinity.md) beyond eight gates in a region.** Without it, small limits are spread too thin, and gates spend their time passing units.
- **Memory follows the number of keys and sessions, and not the rate.** Every gate holds all of them. With 10,000 keys, a node needs under 100 MiB.
- **An empty gate downloads 760 MB from its region's keeper.** One was ready in 9 to 12 s, twenty at once in 20 s, and forty in 50 to 75 s.
- **A gate that restarts from its disk is usually ready in 2 to 5 s.** It took up to 7.6 s on a machine that it shared with a load generator, when its journal was long.
- **Start only as many empty gates at once as their keeper can serve in three minutes,** after which it gives up on a snapshot. By arithmetic that is 29 for each Gbit/s of its link at full size, so allow 20.
- **Allow a keeper 5 GB more for [usage](../../docs/usage.md#on-disk),** which these runs were too short to fill.

## Ten times the data

**This design does not reach 400M keys, 50M sessions, 1M tenants and 500 gates. What gives way first is starting a node from nothing.** The first three columns were
[measured](one-size-further.md) at 4795748, once each, on eight cores of a busy machine. The last is a straight line through them, and has not been run.

| Keys | 4M | 16M | 40M | 400M, estimated |
|---|---|---|---|---|
| Sessions; tenants | 500,000; 12,000 | 2M; 48,000 | 5M; 120,000 | 50M; 1M |
| A gate's memory, with no traffic | 0.28 GiB | 0.74 GiB | 1.67 GiB | 16 GiB |
| A gate's snapshot | 77 MB | 307 MB | 767 MB | 7.7 GB |
| An empty gate is ready after, on loopback | 2.8 s | 4.6 s | 6.3 to 9.1 s | 60 to 80 s |
| A gate's copy on disk | 0.12 GB | 0.47 GB | 1.2 GB | 12 GB |
| CPU-seconds to read that copy | 1.0 | 3.5 | 6.3 | 60, or 30 s on four cores |
| A keeper's memory | 0.6 GiB | 1.0 GiB | 1.3 GiB | Not linear: caches set it |
| A keeper's state on disk | 0.15 GB | 0.67 GB | 1.6 GB | 16 GB |
| An empty keeper is ready after | 3.5 s | 11 s | 27 s | 4 to 5 minutes |

The log follows the rate of changes, and not the size of the data: it took 120 to 200 MB of disk at every size. A session is about 40 bytes of it, so ten times the sessions would write 2.2 MB a second.
Keepers merge the sessions of all their gates, so more gates add no entries for them.

In the order in which they would be met:

1. **Starting many empty gates.** A keeper sends up to 48 snapshots at once, and gives up on each after three minutes. At the most that we have seen one send, 900 MB a second, more than 21 gates
   would share its link so thinly that none finished. Filling a region of 200 would take half an hour at best.
2. **Replacing a keeper.** The others keep 384 MiB of log for one that joins. That would last three minutes, and its snapshot would take longer. A larger `log_retain_bytes` puts this off, at a cost in memory.
3. **Restarting a gate.** A keeper's 128 MiB of recent updates would cover one minute. A gate that rebooted would find its copy too old, and join the queue for a snapshot.
4. **The cost of memory.** Every gate holds every key, so 500 gates would hold 8 TiB. When a table grows, rebuilding one of its 64 shards would also hold up the feed for 0.2 s.
5. **Quota among 200 gates of a region.** On 100 gates, the budget for quota's messages between regions was already spent, and the gates' own reports to distant keepers grew with their number.

`max_sessions` would also have to be raised from its default of 20M.

**The next design would divide the tenants among cells.** A cell is a cluster like today's, with its own log, keepers and gates. Ten cells of 40M keys and 50 gates are each within what has been measured,
and no limit spans two tenants, so cells need not talk to each other. [Affinity](../superseded/affinity.md) already sends a tenant's calls to one gate. What is missing is a way to tell a key's cell
from the key, a way to move a tenant, and one place to write the rules and plans that hold for all. Short of that, gates could pass a snapshot's parts to each other, and keepers could keep recent updates on disk.
That would mend the first three, and not the last two.

## Repeating the measurements

Full size needs 32 cores that do nothing else. On a smaller machine, add `--scale 0.02`.

```sh
make build
commit=$(git rev-parse --short HEAD)
for name in plans plans-clumps steady; do
  bin/tollgate-lab run $name --duration 40s --warm-up 15s --promises-only --data /tmp/seeded --out out/$name
done
bin/tollgate-lab summary --page docs/performance.md \
  $commit=out/plans/report.json $commit=out/plans-clumps/report.json $commit=out/steady/report.json
```

The last command rewrites the table and the chart at the top of this page. The chart includes the 15 s of warm-up,
so its first seconds show a cold start. [The lab](../../lab/scenario/README.md#figures) defines each figure.
