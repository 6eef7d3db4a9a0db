# Full-size `plans`, after fewer threads and cheaper looks

**501fd206 makes 1.85 times c367350c's warm decisions a CPU-second, by the medians. The bar is 2.0.** Its p99.9 of 5.5 to 8.9 ms misses 5, and its 95.5 to 95.7% of an exceeded limit misses 96.

The builds ran in turn on a virtual AMD EPYC of 32 cores that did nothing else, driven by the newer one's lab, from one seeded folder. Each run took 40 s, and its last 20 are the warm part.
No run had a wrong or `stale` answer. The first pair was meant as a warm-up, and is left out of the medians.

| Build | Warm: a CPU-second | p99.9, ms (floor) | First time | Over the limit | Whole run: a CPU-second | p99.9, ms (floor) | A gate, GiB | Revocation, session p99, ms |
|---|---|---|---|---|---|---|---|---|
| c367350c, warm-up | 146,200 | 291 (5.4) | 99.942% | 95.15% | 128,400 | 313 (18.8) | 1.96 | 371, 512 |
| 501fd206, warm-up | 270,200 | 8.7 (3.4) | 99.949% | 95.33% | 207,300 | 26.5 (6.1) | 2.03 | 328, 420 |
| c367350c | 141,800 | 20.4 (6.4) | 99.943% | 95.10% | 126,600 | 51.5 (12.1) | 1.95 | 379, 444 |
| 501fd206 | 276,500 | 8.9 (3.2) | 99.949% | 95.55% | 210,500 | 16.1 (6.6) | 2.05 | 332, 414 |
| c367350c, does not count | 154,800 | 6.8 (4.0) | 99.942% | 94.93% | 134,500 | 13.3 (6.4) | 1.94 | 317, 356 |
| 501fd206 | 290,900 | 5.5 (2.9) | 99.950% | 95.65% | 222,500 | 13.6 (5.2) | 2.06 | 332, 395 |
| c367350c, does not count | 149,400 | 7.0 (4.3) | 99.942% | 94.95% | 130,600 | 26.8 (6.9) | 1.95 | 317, 367 |
| 501fd206 | 246,900 | 7.6 (4.4) | 99.949% | 95.50% | 192,700 | 33.3 (6.5) | 2.05 | 350, 422 |

The three pairs give 1.95, 1.88 and 1.65. Against the one timed run of c367350c that counts, which was also its most disturbed, the median is 1.95.

The gain since [the last sitting](homes-and-first-speed-work.md) is from [fewer threads and huge pages](../decisions/gates-waking.md) and [cheaper trading](../superseded/trading-again.md). Those pages measure each alone.
Owners, the hop, subjects, patterns and costs were merged, and unused. A gate's memory is 5% above c367350c's, and the tail is no better than at the last sitting, though its stall of 173 ms did not recur.
