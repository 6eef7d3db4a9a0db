# Each commit carries the next append

**The decision stands.** While sessions flow, the leader appends on a beat that divides its round trip to a majority, and so sends new entries together with the news that earlier ones are committed.
A revocation goes at once, unless more than 16 have come faster than one a second. A busy follower gets a quarter of the heartbeats, and an idle lane half of the pings.

**Keepers take about 0.8 of the CPU that they did, and gates with almost no calls 0.9. The aim was to lose most of both, and that is missed.**

| Against 526698ad, on a machine with far too much other work | Keepers | Gates |
|---|---|---|
| Both clusters at once on the same five cores, three times | 0.85, 0.81, 0.81 | 0.91, 0.90, 0.88 |
| One after the other, three times | 0.87, 0.75, 0.93 | 1.00, 0.86, 1.01 |

With both at once, the cores were full. A session's p99 was then 403 to 432 ms before and 418 to 451 after, and a revocation's 358 to 362 and 385 to 434.

## The problem

With 5,500 sessions and 50 changes a second, and 1,000 calls, five keepers and ten gates took 1.6 cores, without quota. No function was over 4% of that. It was the number of times that anything woke, since each wake-up finds cold caches and runs about five times slower than a benchmark does.

| Each second, at the five keepers | 526698ad | Now |
|---|---|---|
| Syncs of the log | 285 | 112 |
| Writes to each other's logs | 1,406 | 838 |
| Pings | 906 | 469 |
| All writes to links | 3,513 | 2,282 |
| Threads switched out | 5,928 | 3,594 |

An append was two rounds. The first stores the entries. The second tells followers that they are committed, and they sync that too, since [proofs rest on it](proof.md).

## Options

Each row is one run of 12 s, on five cores of a busy virtual EPYC, with 2M keys, 40,000 tenants and no limits. The same build differs by a tenth between runs, and the first row's run was among the dearest, so trust the counts more than the cores. The leader was 105 ms from its majority.

| | Keepers, cores | Gates | Syncs at a keeper | p99 in ms: a change | A revocation | A session |
|---|---|---|---|---|---|---|
| 526698ad: every 50 ms, and each revocation at once | 0.84 | 0.77 | 57 | 338 | 297 | 375 |
| Every 75 ms, and four revocations a second at once | 0.62 | 0.60 | | 352 | 350 | 389 |
| Every 50 to 80 ms, with a commit if one comes then | 0.58 | 0.59 | 29 | 356 | 354 | 395 |
| The same, and half of the pings | 0.60 | 0.62 | 29 | 367 | 365 | 401 |
| **A beat that divides the round trip, and one revocation a second at once** | 0.56 | 0.59 | 22 | 338 | 336 | 375 |

**The cost** is that, of 17 revocations a second, the slowest are acknowledged 40 ms later. A key stops working as soon after its acknowledgement as before.

*Wrong guess:* that a fixed window would find the commits by itself. With a round trip of 105 ms and a window of 50 to 80, the only steady rhythm is a timer every 80 ms, which meets no commit. The third row gained only by appending less often, and paid for that in latency.

## Smaller things

These are each under the noise of a run, so their gains are from profiles and from counts of system calls.

| Change | Gain, in all 15 nodes |
|---|---|
| A busy follower gets a heartbeat every 200 ms. Raft follows each answer to one with an empty append, which is answered too. And a report at the tick is left out if one went in the last 40 ms, where it was 20. | 235 fewer messages a second, of 4,700 |
| An idle lane pings every 500 ms, which was already the longest gap after a message. A peer that pauses for over 1 s may now lose such a lane, where it took 1.25 s. | 650 fewer |
| A gate writes its journal once a second, when it syncs it. A wait for the disk has Go's monitor wake about sixty times. | A busy gate's monitor fell from 0.014 of a core to 0.003. |
| A span that was moved to a huge page is left alone for two minutes. Sessions' shards are rebuilt as they grow, which split the same spans again and again. | 0.035 to 0.017 of a core |

## What failed, or was not built

| Option | Result |
|---|---|
| A keeper naps for 4 ms between turns, as a gate does | Its threads woke a third less, for 0.60 cores against 0.62, and acknowledgements took 25 ms longer. A message costs its cold code, and not its wake-up. |
| The program's code on huge pages | Gates with it took 1.09 and 1.05 times the CPU of their neighbours. |
| The store flushes every minute, in place of every 20 s | In `BenchmarkChurn` with 4M keys, the first five minutes took 3.0 CPU-seconds against 4.4, but the next twenty 19.5 against 18.8. It only puts work off. |
| Gates send sessions every 100 ms | Not built. We estimate 0.045 of a core, and a session's p99 would pass 400 ms. |
| Spare keepers are asked for proofs half as often | Not built. We estimate 0.02 of a core, out of the margin for changing keepers. |

## What is left

These are thousandths of a core in all nodes, from a run of 200 s before the last two rows of smaller things. Nothing in them is over a tenth of the whole, which is why we stopped.

| Keepers | | Gates | |
|---|---|---|---|
| Applying: changes 50, sessions 45 | 118 | Waking, mostly for 2,600 messages a second from clients | 190 |
| Messages between keepers | 98 | The feed: rebuilding shards 29, storing sessions 25, decoding 18 | 120 |
| Go's scheduler and monitor | 80 | Those clients' calls and sessions, with their sockets | 117 |
| Flushes and compactions | 61 | Huge pages | 35 |
| Lanes to gates, and pings | 60 | Sessions on their way to keepers | 24 |
| The admin API | 50 | Proofs | 21 |
| Syncs | 41 | Usage | 16 |
