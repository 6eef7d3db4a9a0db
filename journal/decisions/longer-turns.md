# A busy stream is read every 1.5 ms

**Decision, which stands.** A connection with a batch stream is paced at 1.5 ms, where it was 1. Envoy and SPOE keep their millisecond, and pacing begins at the same rate as before.
**That saved 7% of the gates' CPU at a fifth of full size, and added 0.3 ms to the median call.** It does not by itself bring `plans` to twice c367350c's decisions a core in every pair, or its p99.9 under 5 ms.

## The problem

A turn costs a wake-up, two timers, a read and a write, however few calls it has. In profiles with 20,000 to 80,000 calls a second at each gate, those and the scheduler took about a quarter of the gates.
Deciding took 38% in `plans` and 45% in `plans-buckets`, and was flat.

## At a fifth of full size

One build changed its way of running every 2 s, in turn, on 11 cores of a busy virtual EPYC, with 400,000 calls a second and 800,000 keys. These runs' answers were not verified. Their tails follow the floor, and so show nothing.

| `plans-buckets` | Cores of all gates, in each turn | Median, ms | Worst region's p99.9 (floor) |
|---|---|---|---|
| As before | 2.90, 3.04, 3.04, 3.03 | 1.5 | 10.1 (9.4) |
| **Every 1.5 ms,** with a reader that is slower to call for helpers | 2.85, 2.69, 2.73, 2.85 | 1.8 | 6.9 (3.8) |
| The holder gives way to the network every 200 µs | 3.19, 2.98, 3.17, 3.11 | 1.5 | 7.1 (4.4) |
| The reader's timer is set before the standby's, so that the hardware's is set once | 3.07, 2.98, 2.91, 3.15 | 1.45 | 8.2 (3.4) |

| `plans` | | | |
|---|---|---|---|
| As before | 3.33, 3.25, 3.22 | 1.75 | 9.2 (8.2) |
| The holder gives way | 3.17, 3.27, 3.10 | 1.7 | 20 (7.4) |
| All gates read on the same beat of the wall clock, so that a lender is awake | 3.26, 3.11, 3.32 | 1.7 | 12.6 (6.2) |
| Answers that waited for a loan go with the next turn's write | 3.27, 3.20, 3.27 | 1.75 | 12.3 (7.8) |

The last two slowed the calls that wait, from a median of 2.0 ms to 2.5 and 2.9.
