# Two million a second on one machine

**Decision, which stands.** A gate decides the calls of a batch together, so that their cache misses overlap, and keeps its tables on huge pages. The figures below are of an early commit.

**The rate is reached, and the tail is not.** The stream decides 2M calls a second at about twice the decisions a
CPU-second that it began with, but p99.9 is tens of milliseconds, against a bar of 5. [tail.md](tail.md) is what came next.

Unless they say otherwise, figures are single runs of 12 to 20 s on a 32-core AMD EPYC VM that ran nothing else: `steady`
at its full rate with all 120,000 tenants and 300,000 rules, **but 2M keys, 100,000 sessions and no burst of new ones**, so
as to seed in one minute and not seven. They serve to choose between options, and are not the benchmark. The VM's host had
other guests. In one run its cores waited 368 s for the host's, and the same code decided 1.3M a second. That run and the first two below,
all far past capacity, also failed the verifier's check of the promise Local. We take that for queueing, and did not examine it.

| | Decided | A CPU-second | Cores: gates, keepers, lab | p50 | p99 | p99.9 | Floor's p99.9 |
|---|---|---|---|---|---|---|---|
| At first | 1.13M | 57k | 12.1, 7.6, 6.6 | 111 ms | late | late | 26 ms |
| And `GOMAXPROCS` of 6, 3 and 10 | 1.60M | 79k | 12.7, 7.5, 5.5 | 104 ms | late | late | 57 ms |
| Batches, huge pages, few waits for the keeper | 2M | 111k | 9.6, 8.5, 6.1 | 3.1 ms | 93 ms | 100 ms | 22 ms |
| Helpers, fewer collections; no `GOMAXPROCS` | 2M | 119k | 9.2, 7.6, 7.6 | 2.6 ms | 20 ms | 42 ms | 19 ms |
| And `--cores 10,15,7` | 2M | 119k | 10.5, 6.3, 7.0 | 1.1 ms | 10 ms | 46 ms | 14 ms |
| The same run, after its first 9 s, all regions together | | | | 1.05 ms | 3.3 ms | 6.5 ms | |

Escrow changed between these rows too. So did the generator, a little: it writes its
record from another goroutine, collects a quarter as often, and prefetches sessions and answers. It got no cheaper in all.

## A decision was a chain of cache misses

A decision took 4.9 µs in a gate, and 1.2 µs in a benchmark of the policy alone. `perf` put the difference on the first read
of each thing: a rule's program, the tenant, its id, a limit, its meter, its slice. And a stream has one worker, so at 200,000
calls a second that worker was full, while the machine was not.

Now up to 32 calls take each step together, and prefetch the next (`policy.DecideAll`, `Slices.Prefetch`). That pass only
guesses, and the decision after it is the one that a single call gets, so it cannot change an answer. A batch also shares
one reading of the clock, and an address is no longer printed and parsed again. In a gate, 4.9 µs became 3.0.

The policy alone, on a busy shared Xeon, two rounds each:

| | One at a time | 32 together |
|---|---|---|
| Heap on 4 KiB pages | 2.7, 2.8 µs | 1.7, 1.5 µs |
| On huge pages | 1.8, 1.7 µs | 1.4, 1.8 µs |

*Wrong guess:* that the two gains would add up. They hide the same waits. In the cluster huge pages saved 4% of the gates'
CPU (9.57 cores against 9.96), which one pair of runs cannot tell from noise. We kept them for the fronts that decide one call at a time.

## One worker catches up slowly

A worker that is 60% busy needs 15 ms to make up for a stall of 10, and a collection both stalls it and slows it. Now a message
that has waited 0.5 ms, with others behind it, goes to one of three helpers, if the gate has turns to spare. Gates also collect
at 200%, which cost about 100 MiB. The two went in together, and p99 fell from 93 ms (in a shorter run) to 20. Twice as many streams might do the
same, but is up to the client, and our one run of it met a busy host.

## The machine is shared by eleven processes

With 24 of 32 cores busy, a server that does nothing had a p99 of 8 ms.

| Option | Result |
|---|---|
| Keepers at idle priority | They starved, and 2M calls were answered `stale`. The host was busy too. |
| Cores of their own for the lab, the gates and the keepers (`--cores`) | The floor's p99 fell to between 2 and 6 ms, and p50 by half. Kept, as a flag. |

Dividing has a price. Keepers used 6 of their 7 cores, and in one run of three a stall left them behind for the remaining
15 s: 125,000 `quota_unavailable` and 945 `stale`, with every promise kept. We would give them 9.

## Wake-ups

A message passes through four goroutines in a gate, three of them gRPC's, and each hand-off may wake a thread. At 8,000
calls a second a gate took 0.4 cores, nearly all of it in the scheduler and the kernel. At full rate a third of a gate is not deciding.

- *Reading a busy connection only every 0.6 ms,* with a timer slack of 0.2 ms on every node, gave 133k a CPU-second against 119k, and p50
  1.5 ms against 1.1. We left it out: a client that waits for each answer before its next call would pay a millisecond a round, and
  a gate cannot tell which kind it has. Slack alone saved 13 to 20% at a low rate; an operator can have it from systemd's `TimerSlackNSec`.
- *An HTTP/2 server of our own,* with one goroutine to read, decide and write, was not built. We estimate a tenth of the whole, for a
  second parser on a public port.

## What stands in the way of 5 ms

1. **The first second** has a p99.9 of 40 to 60 ms, and the floor 15 to 25: the load starts at once, on cold caches and new connections.
2. **Stalls of 10 to 25 ms, every few seconds.** Other seconds have 4 to 8 ms. Some show in the floor too. We did not trace them. A gate's collection
   is a suspect: it marks for 80 ms about every 10 s, and stops the world for up to 2 ms.
3. **Costs that do not fall with the rate.** At 1M a second keepers still took 6 cores and the lab 5, and p99.9 after 9 s was still 6.2 ms.
   The keepers' work goes by the number of limits, not of calls.
