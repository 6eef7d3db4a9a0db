# Where the CPU went

**Decision, which stands.** The batch stream is paced again, on an exact timer. A gate with few keys writes its checkpoints no more often than a full-size gate. Of two gates, one that has run out of a second's units is sent some
before it must borrow. The memory for usage is taken before any call needs it. The heap stays on small pages.

With those, `plans` at 1M calls a second met both bars on the tail in most runs. **The bars on CPU are still missed.** `plans` is at 1.02 times 320b781, where the bar is 1.4, and `steady` at 0.73, where it is 0.9.
[Performance](../measurements/performance-until-c367350c.md#at-half-the-rate-on-16-cores) has the figures. Those below are from 16 cores of a virtual Xeon whose other 16 were busy, at 1M calls a second, with all tenants and rules but 1M keys.

## The problem

320b781 made 1.79 times the decisions a CPU-second of 85b82f1 on `steady`, and 5cb2257 made 1.01 times. Nobody knew where most of that had gone. Profiles of all processes, taken in the warm part of a run, showed three causes.
That day `steady` took 5.9 cores, and 4.0 at 320b781.

| Cause | Cores | Now |
|---|---|---|
| **Checkpoints, in runs with few keys.** The import of the limits filled each gate's journal, so all asked for an outline 30 s after they started, which is inside the warm part. An outline of 120,000 tenants takes about two CPU-seconds. | 0.75 over those 8 s on `steady`, and 2.1 on `plans` | Fixed in fd20de3 |
| **The stream was not paced.** Beside the wake-ups, deciding itself cost more, probably because each small batch began with cold caches. | 0.6 to 0.7 | Fixed in d7e272c |
| **Long windows.** A gate keeps nothing in hand of a small hourly limit, so 0.3% of the calls of `steady` wait for their broker. Each wait passes through four goroutines. The log takes 2,300 records a second, where it took 600. | About 0.9 | Stands. It is the price of [losing nothing in a restart](../superseded/long-windows.md). |

So the keepers that "went from 1.3 to 3 cores" were largely an effect of the reduced data. 320b781 has the same fault on `plans`, where it would flatter a later build by about a quarter. The comparisons therefore give it the same one-line fix.
The bytes between regions were up by a quarter here, not doubled.

## How options were compared

The same build differed by up to 15% between runs. So a scratch build changed its setting every second, or two builds served the two gates of each region, or two regions with the same traffic. Two gates on one build agreed within 0.7%.

| On `plans`, seven seconds of each | Gates' cores | p50, ms | p99 | p99.9, in the median second |
|---|---|---|---|---|
| No pause | 5.67 | 0.70 | 2.19 | 4.4 |
| 1 ms, on a Go timer | 5.05 | 1.66 | 3.34 | 4.7 |
| 0.5 ms, on the kernel's timer | 5.61 | 1.09 | 2.38 | 5.8 |
| 0.75 ms | 5.32 | 1.29 | 2.72 | 3.8 |
| **1 ms** | **5.00** | 1.50 | 2.72 | 3.7 |
| No pause, and two processors | 5.45 | 0.72 | 2.27 | 3.9 |
| No pause, and one | 4.93 | 0.74 | 4.03 | 5.4 |

Go's poller counts in whole milliseconds, so a pause on a Go timer can last two. A `timerfd` is exact, and the poller waits for it as for a socket, so no other connection goes unheard.
In `faults/mixed-callers.yaml`, no group had more than 0.001% of its calls over 5 ms. The median still doubles.

## Fewer loans

A loan costs about 100 µs of CPU in all. Nearly half were made in a tenant's home region, by a gate that had spent its half of a small limit while its neighbour had units left.

| In virtual time | Calls that wait, with 2 gates | Records a second | With 20 gates | Records a second |
|---|---|---|---|---|
| Before | 0.51% | 97,000 | 15.5% | 1.3M |
| A larger advance with each loan | 0.44% | 93,000 | | |
| A gate borrows ahead as it spends its last unit, which needs a new kind of request | 0.32% | 98,000 | | |
| The holder always evens units out | 0.28% | 108,000 | 14.1% | 2.8M |
| **It does so only when a gate is out and expects a call** | 0.31% | 95,000 | 14.3% | 2.1M |

The last is kept, for regions of two gates. On a running cluster the waits fell from 0.63% to 0.39%.

## Huge pages stall whoever touches them first

On a virtual machine, the first touch of a huge page takes 5 ms or more, [as we had seen before](../decisions/tail.md#2-our-own-huge-pages-froze-the-process). It hurt twice.

- **Usage's counters** were mapped by the first call of each 32,768 tenants. The first second of `plans` had a p99.9 of 30 to 53 ms, and that one second put the whole run over its bar. The feed now takes that memory beforehand (500b811), and the first second has 7 to 17 ms.
- **A wrong guess: the heap.** Marking it for huge pages saved 3 to 8% of a gate, and on `plans` the tail looked no worse, so we landed it. On `steady`, which is quieter, two gates with it had a p99.9 of 5 ms or more in 23 of 78 seconds, and two without in 8. It was taken out again.

## Tried and dropped

| | Of a gate's CPU |
|---|---|
| Only the table of accounts on huge pages | 0.7% |
| Profile-guided optimisation | 1.8%, which does not pay for a profile in the repository |

## What stands in the way

1.4 times would mean about 4.2 cores for `plans` at this rate, where it takes 5.8. A profile of about 6 cores divides like this, and no function has a tenth of it:

| | Cores |
|---|---|
| Reading, deciding and answering | 2.3 |
| Keepers: sessions, the log and the relay | 1.3 |
| The holder, of which about a quarter is the arithmetic of trading | 0.9 |
| Go's scheduler | 0.5 |
| Loans | 0.35 |
| The feed | 0.3 |

Free quota would just about reach the bar. Two smaller gains are left, each of 2 to 3% by the profile: a paced reader could ask for all of a turn's loans at once, and answer the borrowers itself at its next turn.

On `steady`, the first second still often has a p99.9 of 20 ms or more, and that alone can take a short run over 5 ms. `plans` has no such second, so we suspect the first calls of hourly limits, which all wait for the broker. We did not trace it.
