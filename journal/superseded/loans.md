# A gate borrows units straight from a neighbour

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** A call that lacks a unit of a window of under five seconds asks one neighbour, its lender, over a lane of its own.
Neither gate takes the holder's lock. No call sleeps at a window's edge, and a busy holder does less for each account. The batch stream was also no longer paced, but [that has been undone](../measurements/where-the-cpu-went.md).
This cut the tail of `plans` at 2M calls a second, from 107 ms to 24 for a whole run, in one run of each. **It did not save CPU,** and most runs still miss the bar on the tail by 0.1 to 4 ms warm.
An [allowance for each turn](cheaper-trading.md) has replaced the wait between looks that is described below.

## The problem

A call that found no unit took the holder's lock, a goroutine and a timer, and then waited for a report, an order and a gift. A cluster that starts cold does that
for every tenant at once, since each region then has a fifth of each limit. A call that found the last window spent also slept for up to 25 ms.

## Options

| Option | Verdict |
|---|---|
| Send the whole charge to the lender, and get the bill back | A prototype did this. But a call often has a limit by the minute or the month too, and the lender would have to pay those, even while it stops. Its calls would also be counted at the wrong gate, which misleads affinity. |
| **Send what the call lacks, get the units, and charge at home** | Chosen. It is the same round trip. A loan is a message like any other, so the bound needs no new rule. A lender can also add an advance for a busy borrower. |
| Deal the holder a pool to lend from | In virtual time with 20 gates a region, the first 25 units and a third of the rest made 26% of calls wait where 15% had, and allowed 99.84% either way. Not built. |
| Put loans on the link that carries the holder's frames | A loan would wait behind frames, and so behind the lock. |

The lender is the account's holder, and the holder borrows from the next gate. With two gates, a lender that has nothing settles the matter. With more, the call then
asks the holder as before. So do calls on longer windows and on token buckets, and all calls while there is no lane. That is why the holder's code for waiting calls stays.

The calls of one turn of a stream wait together, with no goroutine. Over HTTP and for Envoy each still has one. A lender that is 50 ms late is not waited for again until it has caught up.

## A budget for the holder

`tuning.Effort` counts the windows that a gate looks at. Above 4,000 a second it stops following every call of accounts that are nearly out. Above 40,000 it has each
account wait between looks, for up to 250 ms. In virtual time on `plans`, that took the looks of a cold start from 931,000 a second to 606,000, and those of a warm cluster from 472,000 to 343,000.
Admission did not change. We first tried never to follow calls, which cost tenants that change region a further point.

Two cells of the precision table fell under their bars, both for 10 a second spread evenly: to 86.40% against 86.5, and to 89.81% against 90. Both have [since recovered](../bugs/loosened-limits.md).
On a running cluster, on an overloaded machine, one run of `quota/precision-seconds.yaml` missed 7 of its 44 bars. Six were within half a point. The seventh, 25 a second spread evenly at 80%, got 93.85% against 94.5.

The machine was not the cause. Three runs at fb0478f on calm cores missed 7, 8 and 6 bars, and 91611f4 missed 10, 10 and 8 with the same seeds. At fb0478f two cells were more than half a point under:

| Cell | Bar | Seed 863080505991 | 856224516160 | 282617114932 |
|---|---|---|---|---|
| 25 a second, spread evenly, at 80% | 94.5 | **93.96** | **93.79** | 94.11 |
| 1,000 a second, changing region, at 80% | 98 | 98.53 | 97.50 | **97.34** |

The second goes by the seed, which draws only about 40 moves: 91611f4 got 98.63, 97.14 and 97.45. The first gets 94.6 in virtual time, and we did not find what costs the rest.
We guessed at the delay of batching. But one run with a tick of 3 ms and no pause at the relays got 94.00.

## Figures

These are **single runs** of 40 s on a virtual EPYC with 32 cores, with all 120,000 tenants and 300,000 rules but only 1M keys and 100,000 sessions. One lab drove both builds.
"Warm" is after 20 s. The new build also has all else that was added since 320b781, such as usage and the brokers of long windows.

| | Build | Warm p99.9, ms (the floor) | Whole run (the floor) | Warm, thousand decisions a CPU-second | Warm, first time and over the limit |
|---|---|---|---|---|---|
| `plans`, 2M | 320b781 | 26.5 (9.2) | 107 (11.9) | 134 | 99.914%, 96.2% |
| | Paced | 9.7 (5.7) | 20.5 (7.0) | 142 | 99.896%, 96.1% |
| | **Not paced** | 11.0 (4.8) | 23.7 (7.5) | 139 | 99.896%, 95.9% |
| | Not paced, a quarter of the budget | 7.6 (4.6) | 13.6 (6.5) | 149 | 99.881%, 95.1% |
| `plans`, 1M | 320b781 | 7.4 (4.5) | 10.7 (6.0) | 101 | 99.933%, 96.3% |
| | Paced | 6.9 (3.9) | 7.6 (4.9) | 96 | 99.920%, 96.2% |
| | **Not paced,** two runs | 4.9 (3.2), 6.6 (4.0) | 6.7 (4.5), 8.9 (5.1) | 95, 87 | 99.92%, 96.0% |
| `plans-clumps`, 1M | **Not paced** | 6.2 (4.5) | 7.3 (5.0) | 68 | 98.27% of a central counter |
| `steady`, 2M | 320b781 | 7.1 (3.9) | 9.5 (4.3) | 240 | 99.946%, 98.4% |
| | Paced | 8.6 (4.4) | 29 (4.6) | 196 | 99.945%, 98.3% |
| | **Not paced,** two runs | 7.4 (4.8), 6.5 (3.8) | 20 (5.0), 16 (3.6) | 152, 167 | 99.93%, 97.5% or more |
| `plans`, 20 gates a region, scale 0.02 | **Not paced** | 17.7 | 20.5 (9.6) | | 99.806%, 92.8% |

The host took more from the first run of 320b781 than from the others in its group, so that row overstates the gain.
`steady` has lost about a third of its decisions a CPU-second, where a tenth was allowed. It has one gate a region, so it makes no loans. Pacing would win back 15% or more, but the tail
is further from its bar with it. The rest came with other changes: keepers now take 2.5 to 3 cores where they took 1.3, which was [traced later](../measurements/where-the-cpu-went.md#the-problem).

A quarter of the budget is faster, but it leaves almost no margin over the 95% at which a run counts, and it buys that speed with refusals. We did not take it.

In `scale/plans-failover.yaml`, the surviving regions kept a p99.9 of 6.2 ms, with a floor of 4.7. From 15 s after each move, 99.92% or more were allowed first time, and Local held.
But the scenario misses its bar on `stale`, with 1,022 such answers from the region that returned. We first read that as gates that lost their lease again.
A smaller run, with 190 of them, showed otherwise: both gates began to decide 3.0 s after they started, and never stopped. The verifier excuses only the first 2 s.
When all of a region's gates start together, none has units to lend, so each holds back its lease until it is dealt some. [That still stands](quota-joining.md#when-a-whole-region-returns).

In virtual time, 40 gates a region allow 99.65% first time, and only 86% of an exceeded limit. So affinity stays.

## What stands in the way

We expected loans to save a quarter of the CPU. They did not, because twice as many calls now wait (0.75% against 0.37%), and each wait is still two writes, two reads and three wake-ups.
At 2M a second, with pacing, the gates' 10.8 cores went like this:

| | |
|---|---|
| Reading, deciding and answering | About a half |
| The holder: trades between regions, and reviews | 17% |
| Loans | 10% |
| Go's scheduler | 9% |
| The feed | 4% |

So even free quota would give under 1.4 times the decisions a CPU-second. At 2M the gates and the lab also keep about 18 of their 24 cores busy, and the floor itself is near 5 ms.
