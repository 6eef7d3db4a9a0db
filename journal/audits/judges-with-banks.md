# The judges, after banks replaced holders

**The verifier, `spendable` and the scenarios' bars changed by no more than was allowed. The simulations and other tests changed by more, in 13 places.**
Each of those is now as strict as it was, or has an expected failure that is, unless its row says otherwise. **Behaviour under three of the customer's promises has weakened:** B5, B9 and B14.

This is a reading of e73d2632..e73775bd, by one who wrote none of it. *Allowed* means by the list of what may change with banks:

1. An edit holds from its sealed time, about 3 s later, and a large plan's lowering from its stated time (D20 to D23).
2. A fault costs less, but for the blink of a takeover (D26 to D28, D105).
3. A shadow is charged like any limit, and a call that reaches no bank is not counted (D81).
4. A full bucket passes 95% at once, and a long window's instant burst may change (D82, D85, D86, D88).
5. Owners become banks, and affinity goes (D107 to D110).
6. A 503 after a hop may stay charged in every cluster.
7. Bars that count a mechanism's work may be restated, and all that runs formats 8 to 10 goes.

The `B` and `D` rows are those of [the promises](promises-of-format-10.md).

## Looser without leave

| Where | The change | Now | The product |
|---|---|---|---|
| `lab/sim` | An edit could wait for its sealed time: 30 s after a loss of power, and 2 s more after a restart. | Put back | Failed D22 and D23, and [is fixed](../decisions/banks-in-trouble.md#a-seal-that-is-far-ahead) |
| `lab/sim` | A gate with a wrong clock was not held to a lowering's 5 s. | Put back | Passes |
| `lab/sim` | In `long-window`, any ended line excused any loss. | It excuses what the log says the line had, and 2% for its last report. That 2% is new: two seeds of 100 needed it. | Passes |
| `lab/banksim` | The table of steady traffic went with holders, and nothing held its bars. | `TestSteadyTrafficMeetsItsBars` has them, but for skewed traffic. | **Fails** 8 cells of 48. Traffic that moves gets 86 to 94%, against 92 to 98%. |
| `lab/banksim` | `limit_reached` could be taken back once a lost line deposits. D25 excuses only a retired region's return. | The seeds still look past it. `TestLimitReachedIsFinalThoughALostBankReturns` does not. | **Fails** D25 |
| `lab/verify` | Six tests of how subjects' refusals are judged were cut, with no word. The checks stayed. | Put back | Passes |
| `lab/saved` | If keepers stopped before gates, the windows had to come across, and now had to be closed. | An expected failure, for format 10 | **Fails**, but `migrate` refuses first |
| `lab/saved` | After all regions had spent a bucket, one gate went on alone. | An expected failure without that turn | **Fails**: 1 call of 5 passed |
| `lab/saved` | Every cluster that was made from a backup got 30 s more. | Restores do not. Migrated backups have an expected failure. | Restores pass, and migrations **fail** |
| `internal/gate` | A call that hopped for a shadow could be paid for twice. | Put back, with five kinds of delay | Passed those. It paid twice if the bank died with the hop, and is fixed. |
| `e2e` | After a rollback, a new limit's first call could get `share_empty`. | Put back | Passed twice. It had failed on starved cores. |
| `internal/keeper` | A stolen gate key can make other regions overspend, and its own has no bound (D67). | The first had an expected failure already. The second has no test. | **Fails** |
| `internal/gate` | A hung holder cost only limited calls. A hung bank makes its gate stale. | Not put back: the feed takes the node's lock. | It fails closed, so B4 holds. |

The late seal was wider than its first report said. Until the seal, a limit had the lower of both terms. Then the *old* terms came back until the sealed time, however long ago the lowering was saved.
In seed 78 of `quota`, a limit went from 200 to 7 at 2.7 s and allowed 8 at 16.7 s. Before the audit excused that, it failed 2 seeds of 100, and none of the 20 that `make test` plays.

## The customer's promises

No `B` row's words changed, and no run here exceeded a limit that had not been lowered.

| Row | What is weaker |
|---|---|
| B5, the bound | A stolen gate key lets a window pass the limit that its allows name. |
| B5, under-admission, and B9 | With no cut, more good calls are refused on small windows, on traffic that moves, and on slow buckets. |
| B14 | `spendable` keeps its bars, and [the product misses them](../measurements/faults-with-banks.md#what-a-tenant-can-still-spend) after a power cut and after every gate is killed. A small limit also loses the whole of a window that begins during a total power cut. |

## Allowed, or as strict

| Where | The change | Verdict |
|---|---|---|
| `lab/verify` | `stale` from a gate that lately had a lease may stay charged at any gate, with no fault too. `quota_unavailable` may during a fault. | Allowed (6) |
| `lab/verify` | A gate whose own disk is wiped counts as down. | As strict: that fault is new. |
| `lab/spendable`, `lab/scenarios`, `lab/report` | Affinity, `plans-affinity` and the bar `busiest_holder` went. `owners` is `large-region`, with the same bars. `ten-million` is no longer routed. | Allowed (5, 7). No other bar, fault or traffic changed. |
| `lab/plant` | The bugs of holders became bugs of banks. `sold` and `subjects` strike harder, and `skip-the-seal` has a new scenario. | As strict: 48 before and after. We did not run them. |
| `lab/recorder` | Histories need not count what a shadow allowed. | Allowed (3). What a shadow has charged must still stay spent. |
| `lab/recorder` | Limits by the second have 3 s for a lowering, and not 2. A shadow that is enforced and lowered at once keeps its own limit for up to 5 s. | Allowed (1, 3). The second is listed as a known issue too. |
| `lab/recorder` | After a takeover, even one that only a busy machine caused, `limit_reached` may be early by what a bank can forfeit. | Allowed (2). A tenant's windows of under a day then have no bound at all. |
| `lab/banksim` | A span with an edit has 50 ms more refill. A bucket is full until its first paid call. | Within D16 |
| `lab/banksim` | After a reopening, `limit_reached` and earlier epochs' spending are not judged. A stop may end with a file if the log was slow. | Within D25, D156 and D26. The reopenings are new, and units are still counted. |
| `lab/banksim` | Hand-overs and unanswered hops may lose nothing. | Stricter |
| `lab/sim` | A limit that is put back is an edit of the last. | Allowed (1) |
| `lab/sim` | A true window counts only calls that began in it. `long-window` has 75 s for 30, with two callers for five. | As strict. Stalls are stricter. |
| `lab/sim`, `lab/model` | Regions have one gate. Four plots, two models and the ledger's own check went, and saved seeds play differently. | They went with holders. Backups are now played only on a model of the log. |
| `lab/saved`, `migrate` | A shadow of format 9 can be enforced. Rows need not be as many. | Allowed (3, 7). Backups and `e2e` are stricter. |
| `e2e` | A killed gate loses at most a tenth, and not exactly that. A front outlives every gate. Affinity's tests went. | Allowed (2, 5). Old configs with affinity are still run. |
| `e2e` | A thief's month is spent by calls, and `--from-zero` shows 20 spent of 40. | As strict: exactly 20 more must pass. |
| `e2e` | Once a raise is sent, allows that name the old version may pass the old limit, up to the new one, and may follow `limit_reached`. | As strict as the verifier, and D25 excepts a raise. The test is new, and looks past the last bug below. |
| `internal/keeper`, `cmd/tollgate` | A home has 84 of 100, and not 85. Tests of clusters that are too old went. Oversized updates have 72 plans, and not 36. | Allowed (4, 7), and as strict |
| `internal/gate` | Exact times became ranges of a few steps. The test of the hot path no longer holds the lock of places, or queues spans. | As strict for answers, and a little less for locks |

## Stories that had lost their tests

Of 2,602 tests, 909 are gone, nearly all with holders, brokers and the counters of subjects. We read those by name only. These stories have tests again:

| Story | The product |
|---|---|
| A node starts and stops though its disk hangs, and keeps a file that it cannot read. | Failed, and is fixed |
| A thirteenth region takes a retired one's place (D116). | A fixed bug had come back, and is fixed again |
| `RateLimit` leaves out what was forfeited (D31). | **Fails** after a reopening |
| A damaged file of keys' uses is not believed. | Passes |
| A long window that begins while every node is dead can be spent. | **Fails.** It is dealt to the dead lines, so 0 calls of 100 passed. |
| A learnt home outlasts ten minutes of silence, and a deploy (D85). | Passes, but **fails** if every gate stops at once: 200 calls of 900 |
| A slow bucket keeps its units through a deploy. | Passes |
| An allow names no version whose limit was spent. | **Fails,** as it did with holders. [That bug](../bugs/c20-limit-of-a-later-version.md) had been taken for closed. |

We found no test of these:

- A learnt home lasts 25 hours (D85), and a tenant whose declared home is dead gets another.
- The bars for bursts of holders' twelve kinds of merchant, on up to 40 gates. `TestBurstsPass` has its own, on two.
- A bucket's `Retry-After` is never too long when several regions hold it, and `RateLimit` is exact after a restart.
- What a shadow *bucket* has counted stays spent.
- Ten million subjects fit in one limit (D106), and a subject's bucket refills while every gate is stopped.
- A window that was [spent ahead of time](../bugs/future-windows.md) is dealt again after a restore. That bug is open, and its expected failure is gone.
