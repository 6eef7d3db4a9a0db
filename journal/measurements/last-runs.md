# The long checks, on the last commits

This page only records runs, good and bad. **Not every check ran whole, and most shared one machine of 32 cores with each other.**

## After the testers' finds

The fixes of T1 to T24 were made on a machine whose host withheld 40 to 65% of its processor time, and took some milliseconds to supply each fresh page of memory. **`make test` did not finish there, so it has not passed whole on these commits.** These are its parts.

| Check | Commit | Result |
|---|---|---|
| The linters, the release, and the tests that only compute | f3be127 | Passed. |
| `make sim` | f3be127 | Passed, but for package `safety`. We stopped that four times, when it was spending nearly all of its time in page faults. On eight cores it then passed, in ten minutes. |
| `make unit` | 8f736fc | **Thirteen tests failed,** and we stopped package `replica`, which has not changed since it last passed. Twelve failed by a timeout, a broken link or a 503. The other is described below. |
| Those thirteen again, with fewer tests beside them | cc273a6 | All passed. That shows only that they do not always fail. |
| `make e2e` | 8f736fc | We stopped it after 76 tests had passed, and two clusters had not been ready in time. |
| The same tests without the race detector, and without `TestRelease` | cc273a6 | All 317 passed. |
| `make alone` | cc273a6 | Five packages passed. In package `keeper` four tests passed, **two failed** by a timeout and a broken link, and we stopped the other two. Run again by themselves, `TestAlone_AFewTenantsCannotShutOutAnOperatorsEdits` timed out as it set up, and `TestAlone_OneSnapshotWillDoForAGateHoweverMuchIsSavedMeanwhile` did not end in 75 s. Without the race detector they passed, in 11 and 16 s. We suspect the machine, but did not run an older build beside them. |
| 5,000 seeds of the simulation, from 50000000 | fbba803 | All passed. There was no time for the other 15,000, and quota changed twice more. |
| `make plant` | | It did not run after 59fe431. |

`TestUsageCountsOnceThroughRepeatsStopsAndBadDisks` lacked the report that a keeper took just before a clean stop, whose disk was then replaced by an older one. We [traced that later](../bugs/report-lost-at-a-stop.md).

Before those fixes, 20,000 seeds from 40000000 passed on 2325a2a. `make test` on bce695d passed as far as its last stage, whose result we did not see.

## Earlier

After e2ab210, and until aeccef4, the product changed only by [L12's fixes](../bugs/l12-hedged-trickle.md) and [one guard for buckets](../bugs/k3-q10-surplus.md).

| Check | Commit | Result |
|---|---|---|
| `make test` in a fresh clone, alone on the machine | 59fe431 | Passed: 3,681 tests in 15 minutes. |
| The same, beside simulations and other clusters | 3b46b89, e2ab210 | Both failed. [See below](#two-runs-of-the-suite-on-a-crowded-machine). |
| The same, on four cores | 003bea9 | [Passed](../bugs/tests-that-fail-by-chance.md), in 68 minutes. |
| 20,000 seeds of the simulation, from 28100000 | 025f6cb | All passed. |
| 30,000 seeds, from 29000000 | e2ab210 | One failed, which was L12. |
| 20,000 seeds, from 32000000 | 59fe431 | All passed. |
| The planted bugs of `make plant` | 59fe431 | All 25 were caught, and every control passed. |
| The outside readers' reproductions, first part | e2ab210 | Of 54, 52 passed. P2 showed, as it must. Q10 showed on starved cores, most likely because [units were still moving](../bugs/k3-q10-surplus.md). It passed once after the guard. |
| The second part | 59fe431 | All 55 passed. Those of G4, G5, K1, K5, L1, Q9, Q11, S3, S4, S6 and S7, which each need the machine to themselves, did not run. |
| `make faults`, six at a time on 14 cores | e2ab210 | No promise was broken. On the normal network 27 of 30 passed, and on the harsh one 18 of the 19 that ran. `mixed-callers` missed its bars on latency on both. On the normal one, `flood-edits` had 26 `stale` answers and took 1.7 s to save a revocation, and `storm` had 40 `stale` answers. The generator could not keep up in any of those four. We did not run them again. |
| Five more on the harsh network, together on seven cores | 59fe431 | Four passed. `rolling-restart` (seed 633598243653) had 6 `stale` answers against a bar of none, since three gates took 2.02 to 2.09 s to start where 2 s are excused. The generator could not keep up, and we did not run it again. |
| `spendable`, with daily windows | c367350 | All 28 rows met their bars. |
| `spendable --window 30m` | 025f6cb | 22 of 28 did. The six others kill gates, and are [Q16](../bugs/q16-killed-gates.md). |
| `quota/gate-faults.yaml`, and `scale/plans-failover.yaml` at a fiftieth of its size with the seed that had failed | c367350 | Both met every bar. |
| An upgrade from the real bea300c under load, back, and forward again | e634648 | See [the eighth audit](../audits/audit-8.md). |
| `plans` at full size, in turn with bea300c | e2ab210 | No wrong answer, and [7% fewer decisions a CPU-second](cost-of-the-fixes.md). |

**These did not run on those commits:** the other 80,000 seeds on the last one, six scenarios of `make faults` on the harsh network, the half of `make plant` that takes rules out of the broker,
`lab/audit`, and `revocation-storm`, `hot-tenant` and `region-dies` at full size. One run of `revocation-storm` for 2 s on six cores, which was only to seed its data, broke "local".

## Two runs of the suite on a crowded machine

In the first, six tests' clusters were not ready within a minute. In the second, `TestLabUpAndFault` was not either, and [the test of the client's retries](../decisions/busy-tests.md#a-test-that-allows-no-slow-broker) got `quota_unavailable`. We stopped that run before its last part.

In both, `TestAShortMixOfFaults/harsh` kept every promise that it tested, but **no keeper then answered any of 1,000 repeated changes within its 3 s, for three minutes.** Those are sent all at once and retried, to ten keepers under the race detector.
It failed so in a third run too, on e2b16f5, with nothing else on the machine. The lab's repeats stalled its own network, and behind that was a bug of the keepers. [L14](../bugs/l14-retries-pile-up.md) has both, and their fixes.
