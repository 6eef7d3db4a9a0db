# The baseline

**Decision, which stands.** Speed is judged against a fixed commit. That was a73cbf8 at first, and is now [85b82f1](#the-second-baseline-85b82f1). This page has the figures of both, and [benchmarks](benchmarks.md) has those of later commits.

Later versions are measured against **a73cbf8**, the first commit that does the whole job: five regions,
policy, sessions and quota, with every answer checked.

    make bench FLAGS='--duration 40s --data /tmp/seeded'

That is `steady` at full size (40M keys, 300,000 rules, 5M sessions, 2M calls a second offered over the
stream), cut to 40 s. Three runs with new seeds, on a quiet 32-core AMD EPYC that also ran the load.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Decisions a second | 1,378,561 | 1,487,958 | 1,464,384 |
| Decisions a CPU-second | 70,304 | 75,461 | 74,211 |
| p50 | 104 ms | 103 ms | 103 ms |
| p99.9 | late | late | late |
| Within-limit calls allowed | 68.9% | 74.3% | 73.2% |
| Decisions that waited for a keeper | 1.9% | 1.8% | 1.8% |
| Cores: Tollgate, and the lab | 19.6, 6.8 | 19.7, 6.6 | 19.7, 6.6 |
| Memory: a gate, a keeper | 2.35, 1.02 GiB | 2.34, 1.04 GiB | 2.33, 1.05 GiB |
| A change, a session acknowledged, p99 | 315, 356 ms | 305, 342 ms | 334, 418 ms |

**None of these runs counts** by our own definition. The machine was saturated and the gates shed
about a quarter of the calls as `overloaded`. No answer was wrong, but the verifier reported `local`
as broken, since it cannot tell a queue of 100 ms from a wait on another region.

We had guessed at 2 µs a decision, from 1.2 µs for the policy alone. It was 14.

## The second baseline: 85b82f1

The second quota design and the work on speed are measured against **85b82f1**, the last commit of the first
design. Drive it with the current lab, so that old and new get the same generator and the same tick:

    git worktree add ../old 85b82f1 && make -C ../old build
    make bench FLAGS='--duration 40s --data /tmp/seeded-old --binary ../old/bin/tollgate'

With its own lab, three runs on a machine whose host was a little busy had a p99.9 of 28, 31 and 79 ms (the floor
4.6, 6.4 and 32), at 132,000 to 139,000 decisions a CPU-second. All figures below are from the lab of 4addd97 or
just after it, and no answer in any of these runs was wrong.

### The benchmarks at full size

These are runs of 40 s on a 32-core AMD EPYC that ran nothing else, on a shared host. On `plans`, the figures for
quota leave out the first 15 s.

| | `steady`, 1 | `steady`, 2 | `steady`, 3 | `plans` | `plans-clumps` |
|---|---|---|---|---|---|
| Decisions a second, of 2M offered | 2.00M | 2.00M | 2.00M | 884,000 | 974,000 |
| Decisions a CPU-second | 138,269 | 133,860 | 152,950 | 37,517 | 43,005 |
| p99.9 | 221 ms | 26.9 ms | 6.05 ms | late | late |
| The floor's p99.9 | 66.6 ms | 4.99 ms | 2.88 ms | 21.2 ms | 16.8 ms |
| The machine's pauses, and the longest | 12; 10 ms | 1; 2 ms | 0 | 46; 22 ms | 1; 2 ms |
| Calls for which the generator was behind | 2.0% | 0.63% | 0.025% | 50% | 36% |
| Of what a central counter allows | 99.88% | 99.88% | 99.88% | 31.8% | 30.2% |
| Decisions that waited | 0.027% | 0.026% | 0.025% | 21% | 18% |
| Quota's records a second, inside regions | 198,000 | 212,000 | 213,000 | 802,000 | 611,000 |
| The same, in the log | 13,900 | 13,500 | 13,600 | 21,200 | 18,100 |
| All bytes between regions, MiB a second | 4.3 | 4.2 | 4.2 | 17.7 | 14.3 |
| Cores: Tollgate, and the lab | 14.5, 6.1 | 14.9, 6.1 | 13.1, 5.3 | 23.6, 6.4 | 22.6, 6.7 |
| The run counts | yes | yes | yes | **no** | **no** |

Each run of `steady` missed the bar on the tail. The first came straight after seeding, which may be why it
was so slow.

**85b82f1 cannot run `plans` at full size.** It fills the machine, the generator falls behind too, and over half of the
calls get a 503 or nothing. So its count of records there is what it managed, and not what it needed. The bars in
`plans.yaml` are a tenth of what the same code needs in virtual time: 2.5M records a second inside regions, and 10,000 in the log.
It does not export quota's own bytes, nor who served a wait: one keeper serves all of a region's.

At `--scale 0.04`, which is 80,000 calls a second, it keeps up with a few gates. These are runs of 25 s on twelve cores, less the first 10 s.
Twenty gates a region were too many for those cores, and half of the calls were late.

| | Of what a central counter allows | Waited | Records a second inside regions | In the log |
|---|---|---|---|---|
| `plans`, two gates a region | 99.60% | 1.9% | 114,000 | 1,850 |
| `plans`, four | 99.49% | 6.7% | 187,000 | 2,260 |
| `plans-clumps`, two | 95.16% | 5.5% | 96,000 | 12,200 |

### Precision

These are `precision-seconds.yaml` and `precision-minutes.yaml`, in percent of what one central counter allows. "Spread" is
the worst of home, skewed and even. Bold figures miss the bars of the second design.

| Limit | Spread, 50% used | 80% | 150% | Changing region, 80% | In clumps at home, 80% |
|---|---|---|---|---|---|
| 1,000 a second | 100 | 99.96 | 99.99 | **93.6** | 99.4 |
| 100 a second | 99.95 | **97.6** | **99.4** | **83.7** | **92.8** |
| 25 a second | **95.4** | **89.6** | **94.2** | **75.0** | **87.2** |
| 10 a second | **86.7** | **81.1** | **85.8** | **58.6** | **83.5** |
| 600 a minute | 100 | 100 | 100 | 99.97 | 99.3 |
| 20 a minute | **97.3** | **93.5** | **96.5** | **90.3** | **70.3** |

A second run, on far busier cores, was within 0.8 of a point in every cell of the first three columns, and within 2.4 in the last two.

### Bursts

This is `bursts.yaml`, in the same measure. The bar is 99 everywhere.

| Tenant | Calls, and the limit | A second | A minute | An hour | A day |
|---|---|---|---|---|---|
| Has never called | 5 of 30 | 96 | 52 | 20 | 20 |
| | 200 of 1,200 | 59 | 59 | 9 | 9 |
| Has just got its limit | 16 of 100 | 62 | 62 | 6 | 6 |
| In its usual region | 40 of 100 | 25 | 25 | 23 | 23 |
| | 200 of 500 | 25 | 24 | 6 | 6 |
| | 200 of 10,000 | 100 | 100 | 65 | 66 |
| There, after two silent minutes | 40 of 100 | 25 | 25 | 22 | 22 |
| | 200 of 500 | 25 | 25 | 6 | 6 |
| Retries once | 100 of 100 | 59 | 70 | 56 | 69 |
| | 1,000 of 1,000 | 84 | 84 | 88 | 73 |

The rows with retries were up to 38 points lower in a run on busier cores, probably because units then came later than the retries.

### Faults

The first table is of tenants at half of 1,000 a second whose home is the harmed region, over the fault's 15 s. The bar is 99.9.

| The keeper is | Killed | Paused | Starved |
|---|---|---|---|
| Alone (`keeper-faults.yaml`) | 90.2 | 84.3 | 97.0 |
| With a standby (`keeper-faults-standby.yaml`) | 98.0 | 95.3 | 68.3 |

| Scenario | 85b82f1 | Bar |
|---|---|---|
| `gate-faults`: calls refused after a clean stop, and from 2 s after a kill | 0 and 0 | 0 |
| The same, after each of the two starts | 3 and 9 | 0 |
| `no-leader`: of the central counter's, over 25 s | 23% | 99.9% |
| `dead-region`: that minute; an hour's and a day's 20,000 | 95.3%; 98.8% and 98.6% | 85%; 95% |
| The same: limits from 100 to 10,000, of what was left | 85% to 99% | 40% |
| The same: the worst second later on, and as the region returns | 99.6% and 95.6% | 98% |
| `hot`: its window, and records in the log | 100% and 40 | 98% and 200 |
| `idle`: records a second inside regions | 65,000 | 500 |
