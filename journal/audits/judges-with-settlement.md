# The judges, after settlement

**No judge asks less of a limit that existed before, and no `B` row has weakened.** Three excuses that came with the new features were wider than their causes, and one assertion was lost in a move. All four are strict now.
**Two promises of the manual have weakened for a busy region, D101 and D104,** and no scenario of faults had run in such a region.

This is a reading of e73775bd..4505b544, by a model that wrote none of it. The `B` and `D` rows are those of [the promises](promises-of-format-10.md). Up to 561097c4 no judge changed: `lab/banksim` gained two tests.

## Wider than their causes

| Where | The change | Now |
|---|---|---|
| `lab/banksim`, e4c32270 | After `limit_reached`, a window could pay as much again as all excesses in its account's whole life. | Only excesses that can have been counted in that window excuse it. |
| `lab/banksim`, a4582c85 and bf3bcd40 | The same sum excused units that a drain could not get, of a tenant or a global subject. | The same. A bucket keeps the whole sum, since its debt has no end. |
| `lab/recorder`, f314f836 | `limit_reached` need not be final for any limit with a meter, since a cheaper call may pass. | It must be, if the meter is read from the answer. Every call then holds the same estimate. |
| `gate/front/backlog`, 0affe987 | The test of a waiting probe moved to `overload`, and no longer asserted that the backlog is pressed. | That has its own test again. |

240 seeds of `lab/banksim` pass with its narrower excuses. The random histories have not been run with theirs.

## Promises that have weakened

| Promise | Before | Now | Judged by |
|---|---|---|---|
| D101: `RateLimit` gives what a subject has left | Always | Over 30,000 subjects a second in a region, it shows a subject that is under half as nearly whole. | Nothing, at that load |
| D104, and the manual's "any but the bank is killed: nothing" | Always | At that load a gate that dies or hangs costs every subject what a bank's crash does, and a bank's crash twice that. | `busy-subjects.yaml` and `subjects-under-load.yaml`, which are new. The verifier already excused `share_empty` after any gate's crash, and never `limit_reached`. |

Both come with 42f0fe25, for speed, and [the manual](../../docs/subjects.md#under-load) states them. No new feature needed them. The bound, D100, is the same.

`docs/guarantees.md` has only gained text. Its bound now allows for refunds and for costs above their estimates, on limits that ask for that. Issues left `docs/known-issues.md` because they were mended, or moved to [a page](../bugs/smaller-things.md) that it links.

## New features only

Each of these leaves every older kind of limit as it was.

| Where | The change | Verdict |
|---|---|---|
| `lab/verify`, b2b111b2 | A balance is a window whose limit is its grants. A child's calls enter its parent's ledgers. Usage has two more columns. | As strict. The rewritten test of usage has the same bounds on the old four columns. A balance gets less excuse than a month. |
| `lab/verify`, e8a99fcb | A global subject's `share_empty`, and its bucket's refusals, are not judged. | A gap: such a limit also explains any `share_empty` of a call that has it. The recorder's drain and `lab/banksim` hold it to giving its units in the end. |
| `lab/recorder`, e8a99fcb and 1d7ac1ef | D105 skips global subjects. A lost region anywhere excuses their drain. Their buckets say `limit_reached` at half, like a tenant's. | As the manual says |
| `lab/recorder`, cbf912a5 | A subject may get `share_empty` while units are held. | As the manual says |
| `lab/recorder`, f314f836 | An undo need not bring back a balance's total, and an answer may show the total of a later grant. | Each allow is still held to the grants of its own version. |
| `lab/banksim`, a4582c85, 9e7ff489 and bf3bcd40 | Refunds come off a window, and add to a bucket's span. Global subjects get neither allowance of a regional one. | As strict |
| `lab/banksim`, df1fcbfb | One of three new rules of balances was dropped from those that are taken out in turn. | It broke no bound, and was never in a release. |
| `e2e`, 58bb1659, and `lab/recorder/forms.go` | `too_many_open` is a reason for a 429. | New in the contract |
| `lab/load`, 425fc51b | The stream's clients settled each ticket, and recorded nothing. | The verifier judged those calls by their estimates. It [now judges settlement](record-with-settlement.md). |

**Old seeds play differently,** in `lab/banksim` and in the random histories, and the older kinds of limit are drawn less often. In `lab/banksim` the odds of a limit for each subject rose from 15% to 25%, two periods in eleven are balances, and a third of the seeds have holds.

## Stricter

| Where | The change |
|---|---|
| `lab/recorder` and `e2e/bankfaults_test.go`, 8d193ae7 | An allow may no longer spend a raise that is later than its version, nor keep a shadow's higher limit. Two doctored histories were restated for that, and still fail. |
| `lab/banksim`, 8d193ae7 and e17f7e12 | A drain is no longer excused two units of rounding, nor a limit that was made as a gate stopped. |
| `internal/gate`, 8d193ae7, and `lab/banksim`, b481b239 | Two expected failures became plain tests, with the same bars: C20, and the 20,000 calls of a bank's death. |

## The same

- No scenario's bar changed, nor did `lab/spendable`, `lab/sim`, `lab/saved` or what excuses a stalled machine.
- Five planted bugs and two rules of `lab/banksim` follow text that moved, with the same effect. None was dropped. Five more stories may now witness a rule.
- The scripts of the command expect a column for meters, two more changes in one folder, and a longer message about scopes.
- The tests of `sys/procs` changed with its tuning, and went back with it.
- 13fba340 reversed one case of a test that was an hour old. A limit that is put back lower is a lowering again, as in the last release.
- Two drains of `lab/banksim` changed how they call, and no check. ea9f0c54 added a cause of slow calls to the report, which no bar reads.
- Other tests changed only with the signatures of what they call.
