# What the first changes of format 9 cost in speed

This page only records measurements. **At full size, the fixes to quota, usage and the log, with JWTs and anonymous callers merged and unused, show no change beyond the noise.**
Tenants over their limit still get about 95% of it, so some runs count and some do not. Only one of the new build's three did, against two of the old one's.

The lab of 77fdc5ce drove that commit and c367350c in turn, on a virtual AMD EPYC with 32 cores that ran nothing else. Each build first had a run that seeded its data, which is left out.

```sh
bin/tollgate-lab run plans --duration 40s --warm-up 20s --promises-only --data /tmp/seeded-COMMIT --binary COMMIT/bin/tollgate
```

| In the order run | c367350c | **77fdc5ce** | c367350c | **77fdc5ce** | c367350c | **77fdc5ce** |
|---|---|---|---|---|---|---|
| Seconds for which the machine's cores waited for its host | 43 | 1 | 2 | 6 | 1,160 | 1,053 |
| **The whole run, from a cold start** | | | | | | |
| Thousand decisions a CPU-second | 126 | 135 | 131 | 130 | 145 | 139 |
| p99.9 in the worst region, ms | 35.1 | 19.3 | 14.8 | 27.3 | late | late |
| The floor's | 10.2 | 6.8 | 7.0 | 8.6 | 70 | 82 |
| Within-limit calls allowed first time, % | 99.601 | 99.601 | 99.601 | 99.603 | 98.649 | 98.969 |
| What tenants over their limit got of it, % | 92.6 | 92.8 | 92.8 | 92.8 | 91.0 | 93.9 |
| **Warm, after 20 s** | | | | | | |
| Thousand decisions a CPU-second | 139 | 152 | 147 | 146 | 158 | 151 |
| p99.9, ms | 9.6 | 7.5 | 6.6 | 7.9 | late | 208 |
| The floor's | 5.6 | 4.3 | 4.2 | 4.4 | 57 | 28 |
| Within-limit calls allowed first time, % | 99.942 | 99.942 | 99.942 | 99.943 | 99.625 | 99.931 |
| What tenants over their limit got of it, % | 95.17 | 94.85 | 95.21 | 95.17 | 93.95 | 94.60 |
| **The verdict** | | | | | | |
| Does the run count? | Yes | No | Yes | Yes | No | No |
| Promises broken | None | None | None | None | Local, once | None |
| A change's p99, ms | 342 | 367 | 324 | 326 | 655 | 930 |
| A gate's memory, GiB | 1.95 | 1.95 | 1.95 | 1.98 | 2.01 | 2.01 |

No run had a wrong or a `stale` answer, and none was void. The host was busy for the last pair, and we did not add another.
