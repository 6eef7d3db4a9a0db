# Format 9 beside c367350c, on a quiet machine

Every run here was on a quiet machine of 32 cores, a virtual AMD EPYC. The two builds took turns, c367350c first, and the newer lab drove both.
The machine's host has other tenants, so each run gives its floor.

## Three events at full size

**No answer was wrong. Both builds met every bar but those on latency, and missed all of those.**
Each scenario ran once on each build, for its whole length, at 2M calls a second. The newer build is f2769bd2.

Seeding takes nine minutes, so the three shared one set of data. That took two changes to their files. Each lists the other two's named tenants, with no traffic.
And `region-dies` has the others' 5M sessions, of which the region that dies made a fifth, where its own file has only that million.

```sh
bin/tollgate-lab run ./SCENARIO.yaml --warm-up 20s --promises-only --data /tmp/seeded --binary BUILD --out /tmp/run
```

A cell with two figures has the whole run, and then all but its first 20 s. The last column is how long the machine's cores waited for their host, in all, with setting up and verifying.

| Scenario | Build | Seed | Thousand decisions a CPU-second | p99.9, ms | The floor's | First time, % | Of an exceeded limit, % | A gate, GiB | p99 of a change, a revocation and a session, ms | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `revocation-storm` | c367350c | 78550947689 | 178; 177 | 8.7; 8.6 | 4.6; 4.7 | 99.92; 99.95 | 98.3; 98.8 | 2.05 | 317, 328, 322 | 39 |
| | f2769bd2 | 277268789804 | 237; 242 | 47.4; 17.9 | 6.7; 6.0 | 99.93; 99.96 | 98.3; 98.9 | 2.16 | 342, 309, 379 | 85 |
| `hot-tenant` | c367350c | 438076376050 | 153; 151 | 22.4; 21.6 | 8.7; 8.9 | 99.93; 99.94 | 99.4; 99.5 | 2.19 | 315, 313, 324 | 240 |
| | f2769bd2 | 180716733413 | 272; 274 | 48.6; 8.2 | 3.8; 3.8 | 99.93; 99.94 | 99.3; 99.4 | 2.31 | 336, 297, 373 | 11 |
| `region-dies` | c367350c | 386574203564 | 155; 154 | 0.26% late; 0.29% | 4.9; 4.7 | 99.34; 99.34 | 98.0; 98.1 | 2.16 | 395, 391, 385 | 14 |
| | f2769bd2 | 921487085066 | 240; 237 | 0.31% late; 0.34% | 4.1; 4.0 | 99.26; 99.27 | 98.1; 98.1 | 2.40 | 420, 391, 444 | 9 |

| Scenario | Bar | c367350c | f2769bd2 |
|---|---|---|---|
| `revocation-storm` | No allow 100 ms after a revocation | Met: the last at 42 ms | Met: 48 ms |
| | The others' p99.9 under 5 ms | **Missed:** 8.7 | **Missed:** 48.1 |
| | The worst calm second's p99 under 5 ms | **Missed:** 8.3 | **Missed:** 24.4 |
| | 99.8% of the others' calls first time, and no `stale` | Met | Met |
| `hot-tenant` | It gets 98% of its limit in every window | Met: 100% | Met: 100% |
| | The others' p99.9 under 5 ms | **Missed:** 22.5 | **Missed:** 49.2 |
| | The worst calm second's p99 under 5 ms | **Missed:** 12.7 | **Missed:** 35.8 |
| | 99.8% of the others' calls first time, and no `stale` | Met | Met |
| `region-dies` | The shop gets 85% in its worst window, and 98% in later ones | Met: 98.5%, 98.6% | Met: 98.4%, 98.8% |
| | No `stale` elsewhere, and changes pause for at most 2 s | Met: 261 ms | Met: 287 ms |
| | The region recovers in 20 s | Met: 8.3 s | Met: 7.2 s |
| | p99.9 under 5 ms in us-east, us-west, ap-south and ap-east | **Missed:** 11.4, 8.6, 8.8, 10.9 | **Missed:** 13.1, 9.6, 10.9, 14.3 |
| | Their worst calm second's p99 under 5 ms | **Missed:** 9.3, 7.9, 8.5, 22.5 | **Missed:** 17.3, 11.8, 30.3, 29.3 |

The newer build makes 1.3 to 1.8 times the decisions a CPU-second. The host was busy for one run of each of the first two pairs, so the third pair's 1.5 is the fairest.

**Its tail over the whole run is worse in all three.** In the first two, most of the excess lies in the first 20 s, and in `hot-tenant` the host does not explain it. We have not found the cause.
It also acknowledges a session 49 to 59 ms later at p99, and a gate takes 5 to 11% more memory.

## Bursts

The newer build is dd31c8a7. Three clusters ran at once, each on cores of its own: the whole of `merchants` with 2 gates a region on 4 cores, the same with 12 gates on 12,
and `plans-clumps --scale 0.25 --duration 60s --warm-up 20s` on 16. No answer was wrong, and none was `stale`.

### `merchants`

**The newer build met 44 to 46 of the 47 bars in each run, and c367350c met 3 to 5.** c367350c has neither declared homes nor waits, and the lab stops when it refuses a home. So its runs had both taken out of the file.
Each cell is the percentage allowed at the first try, from the worst kind of limit to the best. The newer build's misses are in bold.

| Build | Gates | Seed | Declared | Learnt, second burst | Later | Moved, second burst | Later | Waiting | On the minute | Batch, at home | Away | Everywhere | The floor's p99.9, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The bar | | | 99.99 | 99 | 99.99 | 99 | 99.99 | 99.99 | 99.99 | 99.9 | 99.9 | 95 | |
| c367350c | 2 | 4501 | 16 to 83 | 59 to 99.9 | 62 to 99.9 | 59 to 99.8 | 62 to 99.5 | 14 to 26 | 67 to 83 | 98.4 to 99.7 | 99.93 to 99.95 | 78 to 97 | 5.0 |
| | | 4502 | 17 to 84 | 67 to 99.7 | 66 to 99.3 | 62 to 99.7 | 68 to 99.6 | 15 to 27 | 60 to 79 | 98.0 to 99.4 | 99.86 to 99.92 | 78 to 98 | 2.6 |
| | | 4503 | 17 to 84 | 70 to 98.9 | 66 to 99.5 | 66 to 99.6 | 70 to 99.5 | 13 to 27 | 70 to 83 | 96.1 to 99.8 | 99.87 to 99.97 | 72 to 97 | 2.9 |
| | 12 | 4501 | 16 to 81 | 59 to 99.9 | 62 to 95.9 | 59 to 99.9 | 62 to 98.7 | 14 to 26 | 74 to 80 | 95.9 to 98.0 | 99.89 to 99.97 | 84 to 96 | 6.1 |
| | | 4502 | 17 to 82 | 67 to 99.7 | 66 to 94.3 | 63 to 99.7 | 68 to 95.3 | 15 to 27 | 64 to 77 | 94.4 to 95.4 | 99.65 to 99.96 | 78 to 98 | 4.1 |
| | | 4503 | 17 to 81 | 70 to 98.9 | 66 to 98.6 | 66 to 99.6 | 70 to 98.2 | 13 to 27 | 76 to 83 | 95.3 to 97.8 | 99.79 to 99.98 | 77 to 97 | 4.8 |
| dd31c8a7 | 2 | 4501 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | **92.2** to 99.9 | 3.0 |
| | | 4502 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 99.995 to 99.998 | **94.1** to 99.5 | 2.8 |
| | | 4503 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 99.997 to 100 | **90.2** to 98.7 | 2.8 |
| | 12 | 4501 | 100 | 100 | 100 | 100 | 100 | **97.95** to 100 | 100 | 99.999 to 100 | 99.982 to 99.997 | **93.0** to 98.7 | 4.4 |
| | | 4502 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 99.981 to 99.991 | **92.1** to 99.7 | 3.6 |
| | | 4503 | **99.954** to 100 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 99.982 to 99.998 | **89.6** to 99.0 | 4.2 |

- Bursts to all regions at once miss their bar on windows of a minute, in every run.
- With 12 gates and seed 4501, waiting calls got 98.7% on windows of an hour, and 97.95% on those of a day. That run also left 1,336 calls undecided, where the build's other five left 441 to 483. We have not found why.
- With 12 gates and seed 4503, a declared home got 99.954% on windows of a minute.

### `plans-clumps`

**The newer build misses the bar of 98.5% first time when warm, which c367350c just meets. Its warm tail is about twice as long.** It makes 1.7 times the warm decisions a CPU-second.
No run counts. Both builds met the bars in the scenario's file, except the two on latency. Each cell has the whole run, and then its last 40 s.

| Build | Seed | First time, % | Of an exceeded limit, % | Thousand decisions a CPU-second | p99.9, ms | The floor's |
|---|---|---|---|---|---|---|
| c367350c | 4501 | 98.26; 98.55 | 91.1; 92.0 | 54.4; 55.8 | 12.1; 9.4 | 5.6; 4.7 |
| | 4502 | 98.26; 98.54 | 91.2; 92.0 | 55.7; 56.5 | 12.9; 8.5 | 6.3; 4.9 |
| | 4503 | 98.26; 98.55 | 91.1; 92.1 | 56.3; 57.3 | 14.1; 7.1 | 5.1; 4.1 |
| dd31c8a7 | 4501 | 98.02; 98.46 | 90.1; 91.8 | 90.7; 97.5 | 20.2; 15.5 | 5.7; 4.2 |
| | 4502 | 98.00; 98.44 | 90.2; 91.7 | 87.7; 92.6 | 19.1; 17.4 | 4.8; 4.2 |
| | 4503 | 98.01; 98.46 | 90.0; 91.7 | 89.7; 96.2 | 19.5; 16.1 | 4.9; 4.0 |

## The main benchmark

The newer build is aaf3457f, which has the last change to the product. No answer was wrong, and none was `stale`. Each cell has the whole run, and then its last 20 s.

```sh
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded --binary BUILD --out /tmp/run
```

| Build | Seed | Counts | Thousand decisions a CPU-second | p99.9, ms | The floor's | First time, % | Of an exceeded limit, % | A gate, GiB | p99 of a change, a revocation and a session, ms |
|---|---|---|---|---|---|---|---|---|---|
| c367350c, warming the machine | 356759966927 | Yes | 132; 149 | 239; 233 | 37.4; 5.7 | 99.61; 99.94 | 93.0; 95.3 | 1.95 | 379, 379, 506 |
| aaf3457f, the same | 906869247938 | Yes | 213; 269 | 14.6; 8.8 | 5.8; 4.1 | 99.66; 99.95 | 93.7; 95.6 | 2.03 | 348, 315, 393 |
| c367350c | 351969720124 | Yes | 134; 154 | 22.1; 6.5 | 7.4; 3.9 | 99.60; 99.94 | 92.7; 95.2 | 1.95 | 324, 317, 360 |
| aaf3457f | 983267689076 | Yes | 215; 279 | 11.9; 8.0 | 5.0; 3.9 | 99.66; 99.95 | 93.6; 95.3 | 2.03 | 340, 315, 379 |
| c367350c | 479932740221 | Yes | 132; 147 | 24.7; 9.1 | 6.6; 5.1 | 99.61; 99.94 | 92.8; 95.1 | 1.96 | 326, 319, 375 |
| aaf3457f | 662558596431 | Yes | 219; 280 | 10.9; 5.8 | 5.2; 3.1 | 99.67; 99.95 | 93.9; 95.6 | 2.04 | 350, 326, 383 |
| c367350c | 56970837630 | No | 135; 153 | 20.4; 7.7 | 8.4; 4.5 | 99.61; 99.94 | 92.6; 94.9 | 1.95 | 330, 338, 362 |
| aaf3457f | 616024665141 | Yes | 204; 256 | 20.7; 9.1 | 5.9; 4.1 | 99.66; 99.95 | 93.6; 95.2 | 2.03 | 354, 309, 385 |

| Bar, on the medians of the last three runs | c367350c | aaf3457f | |
|---|---|---|---|
| Twice the warm decisions a CPU-second | 153,400 | 278,700 | **Missed:** 1.82 times |
| p99.9 under 5 ms when warm | 7.7 | 8.0 | **Missed** |
| p99.9 under 10 ms from cold | 22.1 | 11.9 | **Missed** |
| First time no worse | 99.942% | 99.948% | Met |
| 96% of an exceeded limit | 95.1% | 95.3% | **Missed** |
| A revocation's p99 no worse | 319 ms | 315 ms | Met |
| A gate's memory no worse | 1.95 GiB | 2.03 GiB | **Missed** by 4% |
