# The last checks of format 10

All but the three events ran side by side on one machine of 32 cores, with load averages of 30 to 130. [The promises](../audits/promises-of-format-10.md) and [the costs](format-10-at-full-size.md) have pages of their own.
Each row names its commit. After 4b8b04d9 came fixes of shadow buckets, of last uses, of a multipart boundary and of HAProxy's config.

| Check | Commit | Result |
|---|---|---|
| `make plant` | 4b8b04d9 | All 48 bugs were caught, and all 16 controls passed. The tests that take out each rule passed. |
| The 40 scenarios of `make faults`, on four cores each | 4b8b04d9 | 39 passed on each network. `mixed-callers`, which wants eight cores, missed its bars on time in three runs of four: 3 to 10% of calls took over 5 ms in the two that we read. |
| 320 outside reproductions | 4b8b04d9 | 311 passed. Six still show, and are known issues: CL11, EV10, EV11, EV20, LE7 and P2. Three gave no verdict: see below. |
| Fresh seeds from 41,000,000 | b04bd32c | Subjects (150), the simulation (1,000) and the adversaries of package `safety` passed. The broker's judge crashed at seed 41000142, on a limit that had just been deleted. |
| The broker's adversaries, with that judge mended | 0330c124 | 600 histories passed, that seed among them. That mend was too loose, and [has been replaced](../audits/changed-tests.md#the-tests-that-the-last-fixes-eased). |
| `make test` in a fresh clone | 0330c124 | Two tests of 7,601 failed, both behind HAProxy: [a wait was repeated](../bugs/tg1-tg2-haproxy-waits-again.md), which is mended, and [an accepted upload was cut](../bugs/px4-accepted-upload-is-cut.md), which is a known issue. |

N8 needs an earlier hour in the same day, and passed an hour later. LE12 found its two cores too busy to begin. PX5 wants a whole answer with no length to arrive, and our configs now [refuse those](../../docs/proxies.md#what-is-refused) where a cut would not show.
Behind Caddy 2.6, that refusal seems also to be why the project's recorder reports failed uploads, since its API sends no length.

## After the product's last change

These ran side by side, on 110d5016 unless they say otherwise.

| Check | Result |
|---|---|
| `tollgate-lab plant` | All 48 bugs were caught, and all 16 controls passed. The tests that take out each rule passed on ddb369b2. |
| The scenarios of `make faults`, on four cores each | We ran 30 of the 40 on the normal network and 26 on the harsh one, and all of those passed. |
| 76 outside reproductions, of bursts, months, bills, clients and proxies | 68 passed. CL11 shows, as is known. BU3 showed on four crowded cores: one of four tenants with a declared home got 93.9% of its steady calls. CL8 and PX5 gave no verdict, and four did not finish. |
| Fresh seeds from 52,000,000 | Package `safety` passed, with 200 histories of each kind. Of 500 seeds of the simulation, one [passed a limit by a call](../bugs/raised-shadow-passes-by-one.md). The broker's and the subjects' adversaries had no fresh seeds. |

The three events below were not run again.

## Tests that fixes eased

Outside readers found six tests less strict than before. [A second reading](../audits/changed-tests.md#the-tests-that-the-last-fixes-eased) says what became of each.

## Three events at full size

Each ran once on 0330c124, for its whole length at 2M calls a second, with `--warm-up 20s --promises-only`. They shared one set of data, [as before](format-9-beside-c367350c.md#three-events-at-full-size).

| Scenario | Seed | Promises | Thousand decisions a CPU-second | Bars missed |
|---|---|---|---|---|
| `revocation-storm` | 221448646795 | All held | 233 | Both on latency. The others' p99.9 was 14.8 ms. |
| `hot-tenant` | 883281411686 | All held | 248 | Both on latency. The others' p99.9 was 6.8 ms. |
| `region-dies` | 32928951903 | All held | 198 | All on latency, with a p99.9 of 6.2 to 8.3 ms in the other regions. The shop got 96.95% of a later window, where the bar is 98% and 0.2.0's run had 98.8%. |

The run that seeded the data then played 2 s from cold, at low priority on 16 crowded cores, and broke *local*.
