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
