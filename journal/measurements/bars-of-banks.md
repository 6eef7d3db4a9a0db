# Banks beside the bars that were set for them

**At bd83794c, banks meet the bars on `real` but for its cost. They admit less than 526698ad (0.3.0) on `plans`, `merchants` and `bursts`.** Those three misses are not traced.

| The bar | Got | | Where |
|---|---|---|---|
| `real`, first try: 99% in 10 s, and 99.9% warm | 99.77% and 99.90% | Met | [At full size](last-comparison.md) |
| `real`: tenants over their limit get 95% | 99.1% | Met | The same |
| A decision of `real` costs 1.2 times one of `plans` | 1.38 times | **Missed** | The same |
| A gate among 8 costs 1.1 times one of 2 | 1.06 and 1.07 times | Met at 89ee7260 | [Eight gates](banks-at-the-full-rate.md) |
| `plans` is no worse | It has less CPU and a shorter warm tail. Its cold tail is longer, and tenants over their limit get 94.3% against 95.5%. | **Missed** | [At full size](last-comparison.md#what-stands-in-the-way) |
| `merchants` and the tables of bursts are no worse | [Below](#bursts-on-real-processes) | **Missed** | |
| Small bursts that change region pass 99% | 100%, but for 50.5% on 4,000 an hour | Met in simulation, on short windows | `go run ./lab/banksim bursts`, the column `roams` |
| A fault of a bank, backup or keeper refuses 20,000, and a takeover takes 1 s | 38,000 to 128,000, where no fault has 36,000. Takeovers took 0.3 and 0.7 s. | **Missed,** but for the time | [On separate machines](banks-at-full-size.md#a-banks-faults) |
| Another gate's death shuts nobody out | `gate-faults` met all seven bars, in one run. | Met | |
| `limit_reached` is never said with units left | Early in three windows | **Missed** | [The record](../audits/record-of-format-11.md#what-broke) |
| 16,000 lines of source | 17,500 | **Missed** | [Below](#the-size) |

## Bursts on real processes

These ran on a quiet machine of 32 cores, with five to eight for each cluster. 526698ad passed both scenarios, in one run each. Banks failed `merchants` four times and `bursts` three, with no wrong allow.
The table has the last two runs of each, with seeds 1 and 2, in percent of what one central counter allows. The other 34 bars of `merchants` and 38 of `bursts` were met in both.

| The burst | The bar | Got |
|---|---|---|
| At a declared home, on a window of ten minutes, an hour or a day | 99.99 | 66 to 73. This is by design, since a home now holds less of a long window. The scenario's bar has not been changed. |
| **On the minute, at a declared home, on a window of a minute** | 99.99 | **80.5 and 79.5.** Shorter windows and buckets got all. |
| At a declared or learnt home, on a slow bucket | 99.99 | 98.5 to 99.9 |
| The second at a new home | 99 | 94.1 and 95.4 on a bucket, 97.1 and 96.1 on a slow one, and 97.2 or more on windows |
| The third there | 99.99 | 96.4 or more |
| With a wait, on a day | 99.99 | 99.98 in one run |
| A whole limit of a second, with one retry | 99 | 94.4 to 98.7 |

**We tuned bursts in the simulation, and played `merchants` only at the end.** The simulation's bursts at a declared or a new home all pass, so it hid these. Our guess for the minute is that a call at an edge pays both windows, and the last burst has spent the earlier one.

## The size

Package `bank` had 12,900 lines when it replaced the 32,650 of the three older designs. Of today's 17,500, settlement and open calls have 1,440, global subjects 770 and credits 130, in files of their own. So what the old designs did takes about 15,200.

We looked for code to delete, and found none. No function is out of reach, the tests of the bank, its simulation and the gate run 93.5% of its statements, and no six lines stand twice to the letter.
What is left to cut is a mechanism. The first would be [paying for subjects with no hop](../decisions/allowances.md), at 480 lines, which triples the rate that a region takes.
