# Cores of their own, and a cheaper generator

**Decision, which stands.** On one machine the lab gives the keepers 5 cores in 32, the generator 8, and all gates together 19. The network between regions has its own process, on the keepers' cores.
**The aim, a floor under 3 ms at full size, was not shown here.** [Short time slices](stalls-of-a-gate.md#the-floor) later gave one.

**The problem.** In a trace of `plans`, nine calls in ten that took over 5 ms had been sent late by the generator, or had queued for a core. The generator was behind in every full-size run of `real`.

## The layouts

Each row is one run of 526698ad at 2M calls a second, on 32 cores of a virtual EPYC that did nothing else. All but the first have the cheaper generator.

| Scenario | Cores of keepers, generator and gates | The generator: cores; behind for | Warm p99.9, ms | The floor's | Thousand a CPU-second, warm |
|---|---|---|---|---|---|
| `plans` | 8, and 24 shared, as before | 5.8, with the network; 0.49% | 12.1 | 4.2 | 253 |
| `plans` | 6, 6, 20 | 4.4; 0.03% | 8.5 | 4.6 | 255 |
| `plans` | The same again | 4.5; 0.21% | 8.7 | 4.6 | 250 |
| `plans` | 4, 6, and 2 or 3 for each gate | 4.3; 0.04% | 12.0 | 3.9 | 276 |
| `real` | 6, 6, 20 | 5.2; 6.7% | 57 | 7.4 | 107 |
| `real` | 5, 5, and 3 to 8 for each region | 4.8; 35% | Late | 10.5 | 111 |
| `real`, with a tenth of the keys, three runs | **5, 8, 19** | 5.8 to 5.9; 0.7 to 3.0% | 23 to 71 | 6.2 to 7.5 | 106 to 113 |

Cores for each gate save 9% of the CPU, and lengthen the tail. We did not trace either. They cannot be the default, since 526698ad needs 15 cores for its gates in `real`, and two builds must be compared alike. `--cores` gives any of these layouts.
`real` fills the machine whatever the layout, so its floor says little until the build is cheaper.

## What stands in the way of the floor

In `plans` the floor's p99 was 2.2 to 2.9 ms, and its p99.9 3.9 to 4.6. Nearly all of that lay between the sockets, though 12 of the gates' 20 cores were idle. The generator was late by only 1.6 ms at p99.9 in the better runs.
So it is the server's wait for a core, and its longest is about one tick of this kernel, 4 ms. With real-time priority for both ends, the floor's traffic alone had a p99 of 0.43 ms and a p99.9 of 1.3 between the sockets, on a machine with a load of 190.

We guess that the guest's scheduler passes over virtual cores that have halted, and puts a thread that wakes behind a running one. Gates queue for 0.2 of a core each beside those idle cores, which fits. A busy loop at idle priority on every core would test it.

## The generator

| Change | What it replaced | Its share of the generator's profile before |
|---|---|---|
| An alias table of tenants for each region | An exponential and a look-up of the home for every tenant drawn, of which four in five were then dropped | 14% in `plans` |
| A timing wheel for the calls of clumps | A heap | 19% in `real`. The wheel takes 12%, which we take for cache misses. |
| Passes that fetch what the next one reads, and huge pages for the sessions | Waiting for each session's token in turn | 6%. Fetching takes about as much. |
| Touching the heap before the start | Page faults in the first seconds | Not measured by itself |

Together the first three took the generator from 2.26 and 2.56 cores to 1.84 and 2.09 in `plans`, and from 2.67 and 2.82 to 2.08 and 2.21 in `real`. That was at 1M calls a second against a server that does nothing, on a busy machine.
*Wrong guess:* that drawing was most of the cost. A third is system calls, three for each client's tick, and fewer ticks or clients would change what the gates are sent.

Seeding sessions waited on round trips between regions. With 20,000 in flight over the stream, in place of 6,144, half a million took 10 s and not 27, in one run each.
