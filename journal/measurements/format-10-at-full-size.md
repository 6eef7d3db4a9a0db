# Format 10 at full size, beside b16d4dae

Every run of `plans` kept every promise. **8cdbc77c made 9% fewer decisions a CPU-second at the median, and its tail was longer in two pairs of three.**
The builds took turns on an idle machine of 32 cores, b16d4dae first, each with its own lab. The machine's host has other tenants.

## The main benchmark

```sh
make build
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded --out /tmp/run
```

b16d4dae seeded the folder, which stays in format 9. The lab runs on a copy, and raised that copy to format 10 before each run of 8cdbc77c.
Every run exited with 0. A cell with two figures has the whole run, and then its last 20 s. The last column is how long the cores waited for their host, with setting up and verifying.

| Build | Seed | Thousand decisions a CPU-second | p99.9, ms | The floor's | First time, % | Of an exceeded limit, % | A gate, GiB | A keeper | Between regions, MiB/s | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| b16d4dae, after seeding | 910459322075 | 184; 222.5 | 212; 238 | 9.4; 7.3 | 99.655; 99.948 | 93.4; 95.4 | | | | |
| b16d4dae | 248288780806 | 190; 224 | 49.7; 37.6 | 12.0; 10.8 | 99.651; 99.948 | 93.3; 95.2 | 2.05 | 1.41 | 3.6 | 220 |
| 8cdbc77c | 599611726779 | 192; 224 | 45.6; 67.1 | 10.5; 12.1 | 99.668; 99.948 | 93.7; 95.6 | 2.05 | 1.48 | 4.0 | 395 |
| b16d4dae | 875750020468 | 210; 250 | 20.0; 11.3 | 5.7; 3.5 | 99.667; 99.947 | 93.6; 95.5 | 2.13 | 1.35 | 3.5 | 8 |
| 8cdbc77c | 333780505181 | 187; 225 | 33.3; 12.6 | 6.5; 4.4 | 99.677; 99.948 | 93.6; 95.2 | 2.04 | 1.45 | 4.0 | 43 |
| b16d4dae | 285014107862 | 221; 268 | 10.5; 5.6 | 4.9; 2.8 | 99.656; 99.948 | 93.7; 95.6 | 2.02 | 1.37 | 3.6 | 4 |
| 8cdbc77c | 252962255545 | 191; 226 | 20.9; 7.6 | 6.0; 4.5 | 99.670; 99.948 | 93.7; 95.4 | 2.09 | 1.50 | 4.0 | 31 |

What follows leaves out the first row.

- The medians are 210 and 191 thousand decisions a CPU-second, and 250 and 225 when warm. **The size of that cost is uncertain.** The ranges overlap, the host was busy for the first pair, and the newer build waited longer for it in every pair. In the two calmer pairs it made 11% and 14% fewer.
- The median p99.9 went from 20.0 to 33.3 ms, and from 11.3 to 12.6 when warm. Those ranges overlap too. In every run the lab warned that its generator could not keep up.
- Traffic between regions rose by 0.4 to 0.5 MiB/s, and quota's part of it did not rise. A keeper took 8% more memory at the median. A gate's memory and the refusals are about the same.
- Every run counts, and none answered `stale`. All missed both bars on p99.9, and that of 99.85% first time over the whole run. The first pair also missed the bar on `edge_p99_excess`, which b16d4dae's last run did not measure.

## The main benchmark again, on 0125673f

This has the fence for buckets and a synced file for each report of last uses. The command was the same, and every run kept every promise and exited with 0.
**It made 8% fewer decisions a CPU-second at the median, much as before, and the ranges do not overlap.** It also waited longer for the host in every pair.

| Build | Seed | Thousand decisions a CPU-second | p99.9, ms | The floor's | First time, % | Of an exceeded limit, % | Waited, s |
|---|---|---|---|---|---|---|---|
| b16d4dae, after seeding | 388014941472 | 192; 251 | 108; 126 | 9.3; 6.5 | 99.673; 99.948 | 93.5; 95.5 | 94 |
| 0125673f, to warm up | 698592042124 | 185; 239 | 19.7; 9.9 | 6.4; 4.6 | 99.670; 99.949 | 93.5; 95.4 | 6 |
| b16d4dae | 92440188009 | 202; 263 | 23.4; 29.7 | 7.2; 9.0 | 99.656; 99.948 | 93.7; 95.6 | 22 |
| 0125673f | 481724481826 | 181; 246 | late; 7.2 | 19.2; 5.4 | 99.481; 99.949 | 93.2; 95.3 | 107 |
| b16d4dae | 498122560283 | 210; 273 | 41.2; 37.9 | 10.6; 10.2 | 99.666; 99.948 | 93.6; 95.4 | 13 |
| 0125673f | 388994445241 | 193; 249 | 28.0; 7.4 | 6.7; 3.8 | 99.663; 99.950 | 93.5; 95.4 | 24 |
| b16d4dae | 690768789709 | 209; 271 | 12.2; 7.0 | 6.0; 3.6 | 99.662; 99.947 | 93.7; 95.4 | 22 |
| 0125673f | 777943810501 | 192; 254 | 38.7; 9.6 | 9.1; 4.3 | 99.659; 99.948 | 93.4; 95.5 | 110 |

The medians leave out the first two rows. In the fourth, 0.157% of the calls were late, against 0.005% in every other, and the p99 was 104 ms. We did not trace that. The generator could not keep up in any run.

## Merchants

Every run kept every promise, and exited with 0. **8cdbc77c met 47 or 48 of the 48 bars, and b16d4dae 44 to 47.** The 48 are 47 on bursts, and one on `stale`.

```sh
bin/tollgate-lab run merchants --gates 2 --promises-only --out /tmp/run
```

| Build | Seed | Bars met | `everywhere/minute`, % (the bar is 95) | Other misses | The floor's p99.9, ms | Waited, s |
|---|---|---|---|---|---|---|
| b16d4dae | 919772559962 | 47 | **92.6** | None | 1.3 | 1 |
| 8cdbc77c | 205228692374 | 48 | Met | None | 5.5 | 201 |
| b16d4dae | 870046170054 | 47 | **92.3** | None | 1.7 | 63 |
| 8cdbc77c | 221507859686 | 47 | **88.3** | None | 1.3 | 5 |
| b16d4dae | 539904736127 | 44 | **85.3** | Three, below | 99.3 | 2,165 |
| 8cdbc77c | 200529693138 | 47 | **89.9** | None | 1.4 | 2 |

- Bursts to all regions at once missed their bar on windows of a minute in five runs of six. The newer build's two misses are deeper than those of b16d4dae's two calm runs, but it also met the bar once. Each run had its own seed, so these runs do not say which build is better.
- The machine paused for 17% of b16d4dae's last run. That run also missed `declared/minute` (99.786% against 99.99%), the second burst of `learnt/slow-bucket` (98.566% against 99%) and `waiting/day` (99.978% against 99.99%).
