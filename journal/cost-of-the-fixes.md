# What the fixes cost in speed

This page only records a measurement. **With no faults, the fixes up to 82b4e31 cost nothing that it can show.** It is not at full size, and later fixes are not in it.

The scenario is `plans` with 1M keys, 100,000 sessions and 1M calls a second, as in [performance](../docs/performance.md). It ran for 36 s with seed 7, alternately with bea300c, on a 32-core machine that ran nothing else.

| Three runs of each | bea300c | 82b4e31 |
|---|---|---|
| Thousand decisions a CPU-second | 90.5, 92.0, 97.8 | 90.6, 95.9, 95.9 |
| p99.9, ms | 7.68, 7.07, 6.14 | 7.26, 6.85, 6.69 |
| Within-limit calls allowed, % | 99.825, 99.819, 99.824 | 99.827, 99.820, 99.832 |
| What tenants over their limit got of it, % | 96.2, 96.4, 96.2 | 96.3, 96.2, 96.1 |

What a fix costs in availability, or in a change of format, is on its own page.
