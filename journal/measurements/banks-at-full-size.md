# Banks at full size

**With 40M keys, bd83794c made 246,000 decisions a CPU-second on `plans` and 185,000 on `real`, in the better of two runs each. No run had a p99.9 under 5 ms, and no floor had one under 7.** A hundred gates took 10M calls a second, and passed 96.9% of good calls, where the bar is 99.9.
In 22 runs and 4.5 billion calls, no call was wrongly allowed and no window was overspent. [One 429 was the wrong one](#the-promises-that-broke), and *local* broke on 100 gates.

**The questions.** With 40M keys and 5M sessions, how long is the stop that an upgrade from 0.3.0 takes, and does everything come across? Do `plans`, `real` and the three events meet their bars on banks, and what does a slow, dead or returning machine cost?
Then, do 38 gates in a region and 100 in all do better than [they did](banks-on-separate-machines.md)? One machine of 32 cores cannot say, since ten gates at this size and their generators fill it, and it cannot lose power in part.

## The method

Each node had a virtual machine of its own (AMD EPYC), with the round trips of `normal`. Keepers had 4 cores. A gate shared its machine with its generator: 8 cores in us-east, 6 in the next two regions, 4 in the last two, and 5 or 6 for further gates.
**The hosts were shared, and withheld up to 4 of a machine's 8 cores,** changing from minute to minute. Processors differed by over two to one. We replaced five machines for that. Each row is one run, from cold, with the lab's `seed`, `drive` and `report`.

One set of data served all runs but one. 526698ad seeded it, and it was then migrated. So every run also had the idle tenants of the three events, and `region-dies` had 5M sessions, of which the dying region had made about a million.
`plans` and `real` ran for one or two minutes, and not five. The two largest runs were verified in parts, one for each gate.

## The benchmarks and the three events

These are of bd83794c, on ten gates at 2M calls a second, and warm is from 20 s. Every promise held in each. Latencies are of all regions together.

| Run | Thousand a CPU-second | First try, warm, % | p50, p99, p99.9, ms | The floor's p99.9 | Cores withheld from a gate: mean, most | Its other bars |
|---|---|---|---|---|---|---|
| `plans`, 120 s | 216 | 98.14 | 1.7, late, late | 28 | 0.9, 3.6 | It does not count. |
| `plans`, 60 s | **246** | **99.947** | 1.4, 9.5, 52 | 9.1 | 0.3, 0.8 | It does not count, since tenants over their limit got 93.8%. One generator did not start, so the rate was 1.9M. |
| `real`, 120 s | 167 | 99.26 | 1.8, 782, late | 24 | 0.7, 1.7 | 96.4% in the first 10 s, and 97.1% of an exceeded bucket |
| `real`, 60 s | **185** | **99.865** | 1.5, 20, 58 | 15 | 0.3, 1.5 | 99.29% in the first 10 s, and 97.5% of an exceeded bucket |
| `revocation-storm` | 212 | 98.64 | 1.6, late, late | 26 | 0.6, 2.6 | Met: the last allow came 18 ms after a revocation. |
| `hot-tenant` | 219 | 99.950 | 1.5, 27, 975 | 15 | 0.4, 0.8 | Met: the tenant got 99.99% of its worst minute. |
| `region-dies` | 218 | 99.86 | 1.6, 152, late | 8.0 | 0.2, 0.4 | Met: no `stale` elsewhere, a pause of 238 ms, and back in 13 s. **Missed:** the shop got 80.6% of its worst minute, and the bar is 85. |

The worst machine was replaced after the two longer runs and the storm. In `region-dies` the dead region's generators stayed where they were, so their calls took 75 ms more.

### Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 1.4 cores. The runs of 60 s stand for `plans` and `real` here.

| | `plans` | `real` | `revocation-storm` | `hot-tenant` | `region-dies` |
|---|---|---|---|---|---|
| Cores, and times the limit | 7.7, 5.6 | 10.8, 7.7 | 9.2, 6.6 | 9.2, 6.5 | 9.2, 6.6 |
| An empty gate is ready: half, 90%, the last, s | 14, 22, 25 | 14, 22, 22 | 14, 14, 18 | 14, 15, 15 | 13, 15, 15 |
| A gate refuses under 1% for 3 s, s | 1, 2, 2 | 2, 4, 4 | 0, 0, 5 | 2, 2, 2 | 0, 0, 0 |
| A gate has answered 99.9% of its warm calls, ms | 9.4, late, late | 13, 87, 103 | 17, late, late | 20, 70, late | 33, late, late |
| Why the last was last | Its host | It queued, and its generator was late. | Its host | Its host | The fault |
| The generator was late by: typical, slowest 1%, ms | 0.24, 2.9 | 0.26, 6.1 | 0.29, 169 | 0.26, 12 | 0.24, 9.0 |
| From socket to socket, ms | 1.1, 5.1 | 1.2, 12 | 1.3, late | 1.2, 11 | 1.3, 146 |
| A gate of us-east: cores computing, in the kernel, queued | 0.81, 0.18, 0.03 | 0.99, 0.19, 0.04 | 1.11, 0.24, 0.93 | 0.95, 0.21, 0.05 | 1.15, 0.27, 0.19 |
| Its machine: withheld, idle | 0.07, 5.4 | 0.11, 5.0 | 1.58, 3.3 | 0.31, 4.8 | 0.13, 4.6 |
| A keeper: computing, in the kernel, queued | 0.19, 0.09, 0.13 | 0.32, 0.11, 0.21 | 0.23, 0.09, 0.08 | 0.26, 0.07, 0.08 | 0.28, 0.08, 0.13 |

No gate waited for its disk. **The tail is mostly that of the worst machine.** In the longer `plans`, one gate had 3.6 cores withheld, and shed 3.4M of the 3.6M calls that were shed. Its neighbour took as many calls with a p99 of 5.8 ms, on a floor of 3.0.

## The bars on scale and faults

| Case | Bar | Measured | | What stands in the way |
|---|---|---|---|---|
| 38 gates in a region | First try 99% in 10 s, and 99.9% warm | 95.5% and 99.58%. Every promise held. | **Missed** | The bank. Its gates wanted 214,000 hops a second and gave up 9,500, and at the start 41%. Its host was calm. |
| 100 gates, at 10M a second | The same | 93.5% and 96.9%. *Local* broke. | **Missed** | The same, and [one region](#ten-million-a-second) |
| Both | 95% of an exceeded limit | 99.2% and 87.9% | Met on 38 | The same |
| Both | A call costs at most 1.25 times what it does on ten gates. | 160,000 and 166,000 a CPU-second, against 167,000 and 185,000 | Met | |
| Both | The median gate's p99 is within 3 ms of its floor's. | 41 and 51 ms, on floors of 9 and 12 | **Missed** | One call in 18 hops, and queues at the bank. A gate on a calm host had 42 ms, on a floor of 0.7. |
| A gate or a keeper stalls for 50 ms in every 250 | The others' p99 rises by under 1 ms. | 12.4 and 11.1 ms at the calmest gate, and 7.8 to 14.9 between the faults | **Not resolved** | The hosts' noise. A keeper that is starved throughout seems to cost far more, as [below](#ten-million-a-second). |
| The bank does | It is replaced. | After 4.8 s | Met in part | The others' p99 stayed near 100 ms until the old bank stopped stalling. That is not traced. |
| The busiest region goes dark, and returns empty | No `stale` elsewhere, and 99.9% from 5 s after each move | No `stale` elsewhere. 97.1 to 98.8% while it was dark, and 90 to 93% as calls returned. | **Missed** | The neighbour shed calls, and the returning bank starts cold. This is one spoilt run, at 1M a second. |
| Forty empty gates start at once | 20 s | Of 38, all but two took 15 s, and the last 24. Of 40, all but three took 22 s, and the last 30. | **Missed** | Most finish together. Why the last few were last is not traced. |
| A gate restarts from its disk under load | 3 s | It decides after 3.1 and 3.8 s, and is ready after about 9. | **Missed** | [Reading its copy, and waiting to be stocked](#a-restart) |
| A gate is offered 2 and 5 times its capacity | All of `overload` | [Not run here](interfaces-and-cliffs.md) | **Missed** | See that page. |
| A keeper restarts cleanly with a minority down | 5 s | [1.2 to 2.7 s](../decisions/restart.md), not at this size | Met there | A keeper took 8 s to start at this size, so it may miss here. |
| A gate crashes | The bill loses under 1 s of its calls. | 51,586 allowed calls at 95,000 a second, and 168,781 at 400,000. That is about 0.6 and 0.5 s. | Met | |
| 1M tenants, with 4M keys | An empty gate takes 15 s. | It decides after 12.7 s, and is ready after 18.7. | **Missed** | The same wait to be stocked |
| The same | 1 KB for an idle tenant | [0.8 KiB](../decisions/rows-and-seats.md#a-million-tenants), not measured again | Met there | |
| One tenant adds a third of all calls | | First try was 98.2% before, 89 to 93% meanwhile, and then 99.3%. | | Gates shed 5.7M calls, and quota refused 0.7M. Hosts withheld up to 3 cores. |
| A plan of 100,000 tenants is edited under load | | Raising it showed nothing. After a lowering p99 rose from about 10 ms to 45 or more, with almost no refusals. | | Not traced |

Only the rows on 38 and 100 gates, and on forty empty ones, are of bd83794c. [The last table](#the-other-runs) has the builds of the others.

### Ten million a second

When warm it took 58.3 cores, and the limit is 10.7. An empty gate was ready after 22 s, 90% after 28 and the last after 32. A gate among 40 used 0.34 cores computing and 0.10 in the kernel, and its machine was mostly idle.

| Region | Gates | Hops wanted, a second | Given up |
|---|---|---|---|
| us-east | 40 | 259,000 | 12% |
| us-west | 20 | 203,000 | 7% |
| eu-west | 20 | 280,000 | **94%** |
| ap-south, ap-east | 10 each | 80,000 | 0.1 to 0.2% |

**One region had 85% of the warm `quota_unavailable`, from the first second to the last.** Its bank and its gate backup had calm hosts. Its keeper, which is the other backup, had 2.2 of its 4 cores withheld.
We infer that the bank was waiting for that keeper, and that nothing replaces a backup which is a slow keeper. We did not run it again on another machine. The same keeper did no such harm at 30,000 hops a second.

### A restart

A gate read its copy in 2.9 and 3.3 s. That took about 7 CPU-seconds, of which 1.9 were the compiling of rules. It had caught up a second later, and answered probes.
`/readyz` then waited 6.3 s, which is the time-out for a gate that its bank has not stocked. By reading, `stock` takes a step of 1,024 months only when every flush is backed, which is rare at a busy bank. We changed nothing.

### A bank's faults

`quota/bank-faults` allows 20,000 good calls to be refused in the five seconds from each fault. **Both runs missed that at every fault, and with no fault too.**

| Thousands refused | No fault | Kill: the bank, its backup, its keeper | Pause: the same |
|---|---|---|---|
| afa4f137, with a quarter of the time withheld | 41 | 712, 359, 2,496 | 3,655, 101, 58 |
| 8d86a0b3 | 36 | 85, 38, 44 | 128, 102, 38 |

In the first, the keeper deposed the overloaded heir, and was the bank itself when it was killed. In the second, the takeovers took 0.3 and 0.7 s, which meets the bar of one second.
The region's other gate then had 800,000 calls a second. It decided about 600,000, and shed the rest, which this table does not count.

**A bank, its gate backup and its keeper also lost power together,** among four gates, and returned 16 s later. Every promise held. A new bank began after 5.5 s, and the region decided almost nothing for 8 s.

## The promises that broke

- ***Local*, on 100 gates.** It breaks where nine in ten of one kind of answer at one gate take 50 ms. A call may wait 100 ms for its own region's bank, so a swamped bank looks like a trip abroad.
  Verifying in parts makes that likelier, since each part judges the rule on its own few tenants. Most of the stories are of 429s, as in earlier runs. Over all tenants, at most 52% of a gate's 429s were that slow, and 11% at the median gate.
  Other stories are of allows, which we did not count over all tenants. On 38 gates it held in every part.
- **One `limit_reached` came with 8 units of 9 spent,** in a window of a second, on gates that we had starved by mistake. The record was not kept.
  By reading, a call whose hop was paid can still get `quota_unavailable` if its lease ends meanwhile, and the verifier takes such a call for uncharged unless there was a fault.

## The upgrade from 0.3.0

526698ad seeded the cluster, and took `real` at 2M calls a second for 35 s. We then followed [the manual's steps](../../docs/upgrades.md#from-010-020-or-030) to afa4f137, by script, while the calls kept coming.

**It was 74 s from the last answer until most calls were decided again.** The first decision came after 57 s, and over 99% passed again after about 105 s. No promise broke in 300M calls.

| Seconds from the order to stop | Half of the nodes | The last | Why the last was last |
|---|---|---|---|
| A gate gives its last answer | 1.0 | 1.0 | |
| A gate has ended | 11 | 15 | Not traced. It is the old release's stop. |
| A keeper has ended, after the wait of 10 s | 33 | 34 | |
| `migrate` has ended | 40 | 42 | Its host withheld the most. |
| A keeper is ready | 51 | 99 | It had stopped seven entries early, so it copied another's state. |
| A gate is ready | 73 | 82 | Every gate takes a snapshot, since its copy is of format 10. Those took 10 to 29 s. |

- **Keepers seldom stop at the same entry.** One of five was behind here, and two in each of two other migrations. Each took 50 to 85 s to copy the state. If three were behind, the cluster would wait for that, which we did not see.
- **The cold start was the worst that we saw.** Gates and banks began under the whole load, while gates also wrote their copies, and us-east had no keeper.
- **The bill came across.** It had 129,774,121 allowed calls. Clients saw 129,774,013, and some calls had no answer.
- **So did the months.** In a second migration we read 113 tenants' months before and after. Each had the same limit and had spent the same, with nothing forfeited. That run's times are void, since we imported a million more tenants into it by mistake.

## The other runs

| Build | Run | First try, warm, % | The floor's p99.9, ms | |
|---|---|---|---|---|
| afa4f137 | `real` and `plans`, for 60 s | 99.60 and 95.2 | 17 and 31 | Warm is from 4 s here. Hosts withheld up to 4 cores. |
| afa4f137 | `bank-faults` | 83.8 | 22 | |
| afa4f137 | Slow nodes, a crash and a restart, at 1.2M a second | 98.6 | 151 | Idle cores polled for its first half. |
| afa4f137 | `region-dies` and `revocation-storm` | 55 and 76, whole | 35 and 33 | Void, since polling starved the gates. |
| 8d86a0b3 | The loss of power, and `bank-faults` | 91.5 and 95.5 | 39 and 13 | |
| 8d86a0b3 | One tenant's third | 95.3 | 38 | An idle gate of another build joined by mistake. |
| 8d86a0b3 | The busiest region goes dark | 92.2 | 22 | That gate was the bank until the fault, and no other could talk to it. |
| cfd59c3e | A million tenants, and the plan's edits | 99.68, whole | | One generator of eleven did not start. `report` ran out of 31 GiB, so `verify` judged it. |

**A wrong guess.** Much of what a host withholds is its delay in waking an idle core, so we kept idle cores busy with a loop of the lowest priority. That cut the withheld time to about a fifth.
But the kernel gave each loop's session an equal share, so the gates starved. It also made calm machines worse, and we dropped it.
