# At scale, on separate machines

**This page is a record, and decides nothing.** It has the runs at full size on separate machines up to a5a4509, which had the first design of quota. [Ten million a second](ten-million.md) has later ones.

The last of them are [at the end](#again-at-a5a4509).

## Method

Virtual machines on shared AMD EPYC hosts, a site for each region, with the round trips of `normal`. Each keeper and each
gate had a machine of 8 cores, and a load generator ran beside each gate (`tollgate-lab configure`, `seed`, `drive` and
`report`: [lab.md](../../lab/README.md#from-several-machines)). The data was `steady`'s at full size. It was seeded once, and the
keepers' disks were put back before each run, which had a new seed. Clocks were steered every 10 s, and the record allowed them 5 ms.

Three things about these machines bear on every figure:

- **A round trip inside a region took 1.5 to 3 ms,** through tunnels that ran on the machines' own cores. One stream got 34 to 71 MB/s.
- **Hosts took cores away.** In any minute, a few machines lost 1 to 3.5 of their 8 to other tenants, and not always the same few.
- Packets between machines could be 60,000 bytes.

## Two million a second over HTTP: the rate, but not the tail

`steady --protocol http`. Every promise held in each of these runs. The bar is 5 ms.

| Commit | Gates | Length | Decisions a second | Within-limit allowed | Waited for a keeper | p99.9, best and worst region | The floor's |
|---|---|---|---|---|---|---|---|
| 872e106 | 28 | 60 s | 1.98M | 98.95% | 3.6% | 573 ms, late | 143 ms |
| with 044696b | 20 | 40 s | 1.98M | 99.89% | 1.9% | 38 ms, late | 264 ms |
| and the new generator | 20 | 40 s | 1.98M | 99.89% | 2.0% | 14 ms, late | 164 ms |
| 688dec0, and that generator | 19 | 2 min | 2.00M | 99.90% | 1.8% | 27 ms, 1.22 s | 22 ms |

In the last, p50 was 1.2 to 1.7 ms. A gate took about 2 cores, a keeper 1.3 to 2. A run of five minutes could not be judged, since one machine was taken away with its part of the record.

**A message for each waiting call swamped the keeper.** With ten gates in a region, a share of a few units cannot be at all of them
([small-limits](../superseded/small-limits.md)), and 3.6% of calls asked the keeper. Each sent its own message at once. In the busiest region 1.2M calls
in a minute gave up after 100 ms, while the keeper's machine was half idle. Now a gate with two asks unanswered gathers what is urgent into the next
(044696b), so the slower the way, the fewer the messages. The next run had 67 such calls. It also had eight gates there and not ten,
so the change has not been measured alone.

**The generator** woke a goroutine for each answer, and cost 1.7 times what the gate did. A client now polls its own connections, and costs 1.1 times.
We expected that to shorten the tail. It did not.

**What stands in the way** is two things, and either may be enough.

1. These machines. In the last run a server that does nothing had a p99.9 of 4 to 50 ms, and under 5 ms on only three of 19. On those three the gates
   had 10 to 13 ms. A machine that lost cores built a backlog of up to a second, and set its region's figure.
2. With several gates a region, 2% of decisions wait for the keeper, where a sole gate has 0.05%. So p99.9 is about the 95th percentile of a trip to the keeper.
   Here that trip began at 1.5 to 3 ms. Where it is 0.3 ms it may fit, but we have not seen that.

## Growth

**A hundred gates,** 20 and two keepers on each of five machines, beside ten gates with the same seed (`hundred-gates`, twice). Every promise held.

| | 10 gates | 100 gates | Bar |
|---|---|---|---|
| Within-limit calls allowed | 99.92%, 99.91% | 99.90%, 99.89% | 99.8% |
| What tenants over their limit got | 98.5%, 97.7% | 98.6%, 98.1% | 95% |
| Links to other regions, from each | 96 | 96 | |
| Bytes a second on them, in all | 1.06M, 1.05M | 1.13M, 1.14M | no growth |

Ten times the gates cost 6 to 8% more bytes, or about 900 a second for each gate. Keepers tell each other of their gates every 5 s, which by
our arithmetic is under half of that. The rest was found [later](../decisions/feed.md#bytes-that-grew-with-gates). All ten bars of `quota/admission.yaml` held on 100 gates too, the nomad's at 98.1%.

All 110 processes on one machine of 8 cores never got as far as traffic. The attempt found two bugs in the lab: it took ports that the kernel also gives out,
and a proxy that once ran out of descriptors never accepted again. A gate with no healthy keeper dials all ten on four lanes, so a cold start is 4,000 handshakes.

**From one gate machine a region to four** (`stairs`, one run each), in decisions a second:

| Offered to each gate | 100k | 160k | 220k | 280k | 340k | 400k |
|---|---|---|---|---|---|---|
| 5 gates | 0.50M | 0.79M | 1.04M | 1.09M | 1.04M | 1.08M |
| 20 gates | 1.99M | 3.18M | 4.22M | 4.69M | 4.71M | 5.05M |
| Of linear | 100% | 100% | 101% | 107% | 113% | 117% |

Over 100% only says that the machines differed: one did 340,000 a second and another 120,000, its generator included. This is throughput at
saturation. From the second step on, some machines had a backlog, and no step met the bar on latency.

## The other bars

| | Figure | Bar | |
|---|---|---|---|
| Importing 40M keys, with 28 gates and with 10 (29435c2) | 124 s, 125 s | 10 min | met |
| The slowest of 1,625 revocations meanwhile, and of 1,629 | 610 ms, 892 ms | 1 s | met |
| Gates not ready, in 44,000 looks | 0 | 0 | met |
| A session acknowledged, p99, at 25,000 a second for 35 s, by region (688dec0) | 318 to 386 ms | 400 ms | met, barely |
| A change meanwhile (34 to 143 in a region, so nearly the slowest) | 249 to 359 ms | 400 ms | met |
| A keeper from an empty disk to voting: idle, and at 2M a second | 34 s, 41 s | 120 s | met |
| A new gate, at 2M a second, in two regions | 19 s, **39 s** | 20 s | **missed** in one |
| A decision with 50,000 rules, and with 3 (medians of ten, 471a736) | 694 ns, 340 ns | 3 times | met: 2.0 |

The import had no traffic beside it. The figures under load are from `renewal`'s traffic and faults, on 19 gates; every promise held.

**Acknowledgements** are those of clients in the region that they asked. Reports said 500 to 700 ms, and we first took that for a miss. But a generator asks
every region, so that figure includes a trip of up to 150 ms, and another to connect. In a shorter run two regions did miss, at 425 and 654 ms, with machines short of cores.

**A new gate waits for the network.** We suspected its tables, and its machine was 90% idle. A snapshot is 1.06 GB, most of it hashes that will not compress.
A plain download from the two keepers ran at 67 and 34 MB/s, which makes 16 and 31 s. The bar needed about 60 MB/s, until the snapshot was [packed](../decisions/joining.md).

**Memory** (`soak`, over the stream, at 29435c2; ten gates of 6 cores, keepers of 4). The most that any node held, in MiB, in each three minutes:

| | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 | Bar |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Gate | 2,041 | 2,100 | 2,107 | 2,119 | 2,114 | 2,108 | 2,113 | 2,114 | 2,120 | 2,131 | 3,072 |
| Keeper | 1,205 | 1,234 | 1,267 | 1,296 | 1,316 | 1,326 | 1,331 | 1,342 | 1,344 | 1,348 | 2,048 |

A keeper rose for twenty minutes and then levelled. Since then gates collect half as often, and at 688dec0 the peaks of shorter runs were 2,372 and 1,585 MiB.
Three things were wrong with this run. Two generators started 200 s late, so it began at 1.6M calls a second. We overwrote a part of the record
while copying it, so **its answers were not verified**. And gates kept leaving their keeper for a distant one, 300 times each in the busiest region.
That keeper's four cores, shared with its tunnels, were three-quarters busy. With eight cores and 044696b no gate left a live keeper in `renewal`. We do not know which of the two cured it.

## Again, at a5a4509

Every figure above was taken again, by someone who wrote none of the product. Each is of one run, and no run is left out. **Every promise held in each.** Every machine had 8 cores.
The hosts were far quieter: a round trip inside a region took about 1 ms, and the median machine lost 0.03 of a core. So **much of the gain in latency is the machines'**, as the floor shows.

| | Figure | Before | Bar | |
|---|---|---|---|---|
| `steady --protocol http`, 20 gates, 5 minutes | 1,999,920 a second; 99.91% first time, 98.4% of limits | 2.00M, for 2 minutes | 2M | met |
| Its p99.9, by region; the floor | 4.38, 4.77, **6.17, 6.62, 7.52** ms; 3.07 | 27 ms to 1.22 s; 22 | 5 ms | **missed** in three |
| A new gate, at 2M a second | 7.7 and 9.4 s | 19 and 39 s | 20 s | met |
| A keeper from an empty disk to voting | 38 s | 41 s | 120 s | met |
| Acknowledged at 24,996 sessions a second, p99 by region: sessions; changes | 274 to 355 ms; 278 to 350 | 318 to 386; 249 to 359 | 400 ms | met |
| Importing 40M keys; the slowest of 1,803 revocations; gates not ready | 138 s; 716 ms; never | 125 s; 892 ms | 10 min; 1 s | met |
| The same on `harsh`, for the soak | 224 s; **1.37 s**; never | | | over 1 s |
| 100 gates: first time; of limits | 99.89%; 98.2% | 99.89%; 98.1% | 99.8%; 95% | met |
| Bytes a second between regions, 10 gates and 100 | 786,000 and **800,000** | 1.06M and 1.14M | no growth | **missed** by 1.7% |
| From 5 gates to 20, calls decided | 105% of linear | 100% or more | 90% | met |
| A decision with 50,000 rules, and with 3 (medians of ten) | 612 and 272 ns | 694 and 340 | 3 times | met: 2.3 |

**The tail** now misses in the median second, by about as much as over the whole run: 6.5 ms in the region with eight gates, 6.2 where the keeper's host took 1.3 cores, and 2.9 for the floor.
1.9% of decisions waited for a keeper. We take that trip for the cause, but did not time those calls apart. Gates took 28 cores and keepers 4.6.
Once, for about a second, 9,500 calls in one region got a retry for want of quota. Its keeper's machine was idle and logged nothing, and we have not explained it.
That was the first design of quota, in which gates asked their keeper for units of every limit. That code is gone, so the event cannot be repeated.

**Acknowledgements** are again those of clients in the region asked, in `renewal`'s first 35 s. With the generator's trip to other regions, `steady` reports 586 ms for changes and 463 for sessions.
Over all of `renewal` changes took 3.5 s at p99, which is the lab's 3 s for an attempt and then another: one keeper in five was away for a third of the run.

**While that keeper was away,** its region's gates used a distant one, and answered `quota_unavailable` to 1.3% of calls for 41 s. No promise speaks of that, but it makes the region's p99.9 late.
**Eight gates that start together** on one keeper took 24 s, where one takes 9. Several left that keeper in the first seconds, came back, and began their snapshots again.

**Stairs.** The median latency in each step's last second, in the worst region:

| Offered to each gate | 100k | 160k | 220k | 280k | 340k | 400k |
|---|---|---|---|---|---|---|
| 5 gates | 1.1 ms | 1.5 ms | 6.4 ms | 1.5 s | 5 s | 5 s |
| 20 gates | 1.0 ms | 1.1 ms | 1.3 ms | 23 ms | 2.4 s | 4.7 s |

In all, 20 gates decided 4.19 times as many calls as 5. A report counts a call in the second when it was due, so it shows 7.7M a second in the last step. That is a backlog of up to 5 s
being worked off later, and no rate that was sustained. What both kept up with is 220,000 a gate, or 4.4M on twenty, with the generator taking as much CPU as the gate.

**The soak** ran at 2M a second on ten gates, and this time counts: 3,599,985,503 calls, none wrong and none `stale`, 99.92% allowed first time, and 98.6% of limits.

| The most, in MiB, by minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| Gate | 2,165 | 2,185 | 2,190 | 2,189 | 2,189 | 2,190 | 2,190 | 2,196 | 2,192 | 2,202 |
| Keeper | 1,227 | 1,195 | 1,241 | 1,264 | 1,273 | 1,278 | 1,282 | 1,288 | 1,288 | 1,285 |

Its record was 110 GB, and no machine had a disk for that. Verifying each generator's calls alone would miss an overspent window, and so would cutting by time, since windows last an hour.
So `tollgate-lab split` deals the calls by tenant, and sixteen machines each verified a part against all changes and sessions, in under four minutes and 19 GiB.
One check is weaker for it: that a gate's version never falls is checked within each part, and not across them.
A later reading found two more, each shown with a handmade record that fails whole and passes in parts: parts can disagree about a change of unknown outcome, and a key that moves
to another tenant is dealt with its old one, which can hide an overspent window. The soak had no such change, and the lab's load never moves a key.

The simulation's seeds 200000 to 299999 passed at ec6c051, at dc13f60, at a5a4509 and at d044d1e. The faults are in [audit-1.md](../audits/audit-1.md).
