# Reading a busy stream every 1.5 ms

**Undone.** A batch stream is still paced at 1 ms. Commit e202124f paced it at 1.5.
**That saved 7% of the gates' CPU at a fifth of full size, and added 0.3 ms to the median call. At full size it saved 1.4%, which is within the noise, and added 0.45 ms.**
It does not by itself bring `plans` to twice c367350c's decisions a core in every pair, or its p99.9 under 5 ms.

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

## At full size

This is one run of `plans` on 32 cores, with sessions at a steady rate, and with answers that were not verified. Each row had three turns of 3 s. **The host took 3.5 to 6.4 cores meanwhile,** so no difference of under 5% means anything.

| Cores for the lab, the gates and the keepers | Cores that the gates used | Median in the busiest region, ms | Worst region's p99.9 (floor) |
|---|---|---|---|
| 24 shared, and 8, as the lab has it | 8.07, 7.60, 8.31 | 2.6 | 17.1 (7.5) |
| 28 shared, and 4 | 8.13, 7.83, 8.15 | 2.4 | 20.6 (6.7) |
| 12, 16 divided among the regions, and 4 | 8.01, 7.51, 7.52 | 2.35 | 28.0 (5.7) |
| 12, 16 and 4, as in all rows below | 7.82, 8.07, 7.81 | 2.5 | 22.1 (7.7) |
| Reading every 1.5 ms | 7.23, 8.27, 7.88 | 2.95 | 23.3 (9.1) |
| The holder gives way | 7.63, 7.84, 8.34 | 2.45 | 19.8 (7.9) |
| The reader's timer is set first | 7.49, 7.74, 7.74 | 2.45 | 43.3 (10.4) |
| A reader that is slower to call for helpers | 7.68, 8.46, 8.07 | 2.75 | 48.4 (11.7) |

The order of the timers may save 3%, and is the one to time again on a quiet host. It saved nothing at a fifth of the size.

Profiles of `plans-buckets` at that smaller size gave two more leads, which were not timed. Growing the stacks of waiting calls took 4% of gates that were short of cores.
Moves to huge pages took 7% of the gates in the first seconds, 3.5% of warm keepers, and 11% of keepers that were behind.

## What the slow calls wait for

We did not settle this, since the generator's own lateness was 7 to 12 ms at p99.9 with the unchanged gate.

- **It was probably a wrong guess that 2% of calls wait for a loan.** So many are answered after later ones. But that fell from 2.3% to 0.5% when the reader called for helpers less often, so most had only been overtaken by another worker.
- The busiest gate collected four times in its first 13 s of calls. After that it did so every 16 to 25 s, for 55 ms. That is 0.25% of the time, which could set a p99.9.
