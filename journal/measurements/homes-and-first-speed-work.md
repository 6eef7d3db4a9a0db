# After homes and the first work on speed

**Bursts pass, and a core decides 1.4 times what it did. The bars of twice, of 5 ms and of 96% are all missed.** No answer was wrong.

Full-size `plans` ran for 40 s on 32 cores of a virtual EPYC, alternately with c367350c. One lab drove both, on data that c367350c had seeded and that the newer build upgraded. Figures are warm, unless they say cold.

| Build | Thousand a CPU-second | p99.9, ms (floor) | Cold | Over the limit, % | Cores: gates, keepers | A gate, GiB | p99 of a revocation; a session, ms |
|---|---|---|---|---|---|---|---|
| c367350c | 145.5 | 7.55 (4.13) | 28.9 | 95.26 | 11.18, 2.57 | 1.95 | 336; 377 |
| 406fbffe | 220.9 | 6.72 (3.38) | 17.5 | 95.18 | 7.91, 1.18 | 2.10 | 330; 395 |
| c367350c | 145.4 | 7.23 (4.58) | 20.5 | 94.78, so it does not count | 11.39, 2.33 | 1.94 | 342; 375 |
| 406fbffe | 222.4 | 5.54 (3.57) | 12.4 | 94.84, likewise | 7.85, 1.17 | 2.07 | 326; 418 |
| c367350c | 143.6 | 8.26 (4.19) | 25.9 | 95.17 | 11.33, 2.60 | 1.96 | 334; 381 |
| 406fbffe | 210.2 | 6.02 (4.06) | 20.7 | 95.07 | 8.28, 1.26 | 2.08 | 315; 410 |
| *A second sitting* | | | | | | | |
| c367350c | 144.0 | 7.42 (4.25) | 18.6 | 95.32 | 11.20, 2.65 | 1.95 | 324; 367 |
| 17a3a3d3 | 194.1 | **173** (4.09) | 148 | 95.28 | 8.89, 1.44 | 2.04 | 330; 424 |
| c367350c | 139.4 | 8.16 (4.93) | 20.4 | 95.07 | 11.57, 2.73 | 1.95 | 350; 385 |
| 17a3a3d3 | 194.8 | 6.30 (4.13) | 24.7 | 95.55 | 8.94, 1.35 | 2.04 | 334; 410 |
| c367350c | 153.5 | 6.69 (3.97) | 14.5 | 95.10 | 10.44, 2.52 | 1.95 | 324; 344 |
| 17a3a3d3 | 217.9 | 6.21 (3.50) | 14.7 | 95.32 | 8.01, 1.20 | 2.05 | 354; 414 |

- **The gain fell from 1.5 to 1.4 between the two builds.** They differ by the tuning that gives tenants over their limit more (88776759), by a change to homes (40de923b), and by gates no longer slackening their timers (8a482af0), among others. None was timed alone.
- **The stall is not explained.** An untimed run of 406fbffe had 156 ms in one second, its 34th, and c367350c's untimed runs had stalls too.
- **The gates are what is left.** Twice needs about 5.7 cores for them, where they take 8 to 9. Keepers have halved.
- **Worse than before:** a gate's memory, by 5%, and a session's acknowledgement, by 25 to 70 ms. In the first sitting, the p99.9 of the first second was also 42 to 44 ms, against 14 to 25.

## Merchants

These are percentages allowed first time, as ranges over the kinds of limit. The two runs had different seeds and numbers of gates, and c367350c's machine was busy. It cannot declare a home.

| | c367350c, 2 gates | 17a3a3d3, 12 gates |
|---|---|---|
| The merchants who declare a home, up to a minute; longer | 48 to 84; 16 to 17 | 100; 100 |
| Learnt: the second burst; later ones | 56 to 99.95; 59 to 99.6 | 100; 100 |
| Moved: the same | 56 to 99.4; 62 to 99.3 | 100; 100 |
| On the minute | 46 to 84 | 100 |
| Batch jobs; steady calls beside them | 93 to 99.96; 99.9 | 100; 99.987 to 100 |
| To all regions: a second, a bucket, a minute | 95.4, 88.5, 89.9 | 99.6, 99.1, 91.8 |

A run with two gates on saturated cores missed five more cells, at 99.82 to 99.96. It has not been repeated on a quiet machine.
