# What stalls a whole gate

**The decisions stand.** Gates and the lab ask the kernel for short time slices. A gate that serves calls nearly stops moving memory to huge pages where that is slow, and keepers move none.
A turn still takes a millisecond. **The aims were 0.13 of a core for a gate before any call, and a p99.9 under 5 ms. Both are missed.**

All runs are of `plans` at 2M calls a second for 36 s, with every tenant, 100,000 rules and 500,000 keys, on 32 cores of a virtual EPYC that ran nothing else. Figures are of the last 16 s, and each is one run.
The hosts differed between sittings by far more than our changes did. So most options were given to one region, and compared with another that has the same traffic in the same run.

## The floor

Gates queued for 0.2 of a core each while half of the cores were idle. This kernel packs threads that wake onto cores that are in use, and such a thread then waits out the other's slice.
In a toy with three bursty threads and four sleepers on five cores, the sleepers' p99.9 was 5.1 ms. It was 2.8 when they alone had a short slice (`sched_setattr`), and 0.9 when every thread had. So the lab gives one to every process, of any release.

| Cores | Slice | The floor's p99 and p99.9, ms | The generator was behind for | Thousand a CPU-second |
|---|---|---|---|---|
| Shared, on a fresh machine and under a profiler | The kernel's | 2.5, 6.2 | 0.81% | 221 |
| Shared, in [earlier runs](../measurements/banks-at-the-full-rate.md) | The kernel's | –, 3.7 to 5.0 | 0.4 to 1.3% | 205 to 255 |
| Shared | 0.1 ms | 1.6, 4.2 | 0.25% | 235 |
| Shared | **0.3 ms** | 1.7, 3.5 | 0.19% | 237 |
| 5, 8 and 19 | 0.1 ms | 1.9, 3.9 | None | 237 |
| 4, 8, and 2 for each gate | 0.1 ms | 1.6, 3.2 | 0.68% | 247 |
| **5, 8 and 19,** at a27ff5a8 | **0.3 ms** | 1.7, **2.9** | 0.04% | 215, on another host |

Two cores for each gate gave the gates a p99.9 of 60 ms. In one sitting the host withheld 7 to 12 cores, and the cluster did not keep up. Those three runs show nothing else, and are left out.

## Taking the slow calls apart

*Wrong guess:* that they were mostly hops. A denied call never hops, and 0.5% of those took over 5 ms, against 0.6% of charged ones.
So we took each span in which a gate answered nothing on time, and looked at what its threads ran then, by `perf`. The lab's table now tells such a stall from a call that waited alone.

| % of all calls that took 5 ms | Stalls | Waited alone | What gates ran in their worst stalls |
|---|---|---|---|
| d6737da8 | 0.70 | 0.17 | A move to a huge page in five of nine, and a collection in two |
| With no moves | 0.46 | 0.18 | Collections, interims, and deciding at a second's edge |
| With moves, and always four processors | 0.35 | 0.13 | Not profiled |
| a27ff5a8, while the host withheld 2.0, 0.95, 0.32 and 0.01 cores | 1.86, 0.64, 0.40, **0.18** | 0.12 to 0.16 | Mostly deciding, in the two busiest gates, by a profile of the second run |

a27ff5a8 had the first six of these changes. What is kept has not been run by itself at the full rate.

| Change | Gain | Kept |
|---|---|---|
| A slow move to a huge page is followed by a rest 5,000 times as long, if calls came meanwhile. Where the host has yet to back the page, a move holds a core in the kernel for 10 ms. | Up to a third of the stalled calls, by the second row, whose CPU was the same. **A long run may lose some of [the 7%](gates-waking.md#huge-pages) that huge pages gave,** for memory that is first used under load. That is not measured. | Yes |
| Keepers make no moves. Their gain there had never been measured. | 0.13 of a core in their first minute, by two profiles | Yes |
| A call marks its tenant, and an interim reads only marked lines. | 0.7 ms against 2.3 in a benchmark. A whole interim still takes about 7 ms, and usage fell only from 0.12 of a core to 0.11. | Yes |
| A part's rows get their room at once. | Growing them was a quarter of a gate's garbage. Not timed. | Yes |
| A gate's processors are kept half idle, where they may be 93% busy. | None: a typical second's p99.9 was 6.0 ms against 6.2, for 0.81 cores against 0.79. | No |
| The processor that stands by stays in use for 20 ms after a late turn. | Not timed by itself. A toy without it answered within 2.5 ms beside 7 ms of other work. | No |
| Reno in place of BBR, this machine's default, in case that paces a backlog. | None in a toy: a p99.9 of 3.8 ms against 3.6, with stalls of 3 ms. | No |
| A reader keeps its own processor, and naps in the kernel between turns. | None: 0.91 and 0.73 cores against 0.90 and 0.73, and a p99 of 5.3 and 4.8 ms against 5.3 and 5.1. | No |

## The length of a turn

Each row is one region against its twin, which kept 1 ms. [The switches](../tried/turn-lengths-and-naps.patch) apply to a27ff5a8.

| A turn | Calls a second at a gate | A gate's cores | Median, ms | A typical second's p99 |
|---|---|---|---|---|
| 0.5 ms | 100,000 | 0.75 against 0.71 | 1.07 against 1.45 | 3.4 against 3.9 |
| 1.5 ms | 200,000 | 0.85 against 0.87 | 1.98 against 1.69 | 4.5 against 3.9 |
| 2 ms | 100,000 | 0.59 against 0.64 | 2.19 against 1.41 | 4.6 against 3.6 |

So half of the turns would save 8% of a small gate, and leave no room under 5 ms.

## What stands in the way

- **The host.** One run had a floor under 3 ms. The stalled calls follow what the host withholds, from 0.18% to 1.9% with the same build.
- **Calls that wait alone are over the 0.1% that may be slow, by themselves.** Two thirds of them were sent between 200 ms before a second's edge and 100 ms after it. They gave the two small regions a p99.9 of 14 to 15 ms in a typical second, where the others had 6.
- **The busiest gates have over half of the stalls,** and spend them deciding, most often near a second's edge.
- **A collection stalls the busiest gate for about 60 ms.** A gate makes about 6 MB of garbage a second, of which the largest part left is copies of tenants. We did not find what takes the marking so long.
- **The fixed cost is flat.** These are thousandths of a core in ten gates at d6737da8, of 7,900. A turn's reads include a bare TCP acknowledgement, which was 60% of all reading at a tenth of the rate.

| The bank's tick and lanes, hops included | Go's scheduler | Lanes to keepers, and the feed | Reading calls from sockets | Usage | Huge pages |
|---|---|---|---|---|---|
| 1,750 | 410 | 350 | 140 | 110 | 60 |
