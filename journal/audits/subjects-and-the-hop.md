# Subjects, the hop, owners and fronts, attacked

Somebody who wrote none of them read these, and crossed them with edits and faults. **Four bugs were found, and are fixed.** One let a subject exceed its limit.
No run overspent a tenant's limit, allowed a revoked key after 2 s, miscounted usage or crashed a gate.

## Fixed

All four were found by reading, and each has a test that failed first.

| Two things at once | What happened | Cause, and fix |
|---|---|---|
| A limit with `per`, and two ordinary limits that were not made in the order of their names | Every call got `quota_unavailable`, for good. | `lockAll` took the subject's item for a repeated account. |
| A bucket's rate is edited, and its limit has no call for a while | It went on filling at the old rate: 600 calls passed where 303 should, and 6 after a raise. | A table took its rate from the next call. It now takes it at the edit, and rows from a disk go by the lower rate. |
| A region is stopped for minutes, and the log drops old rosters | Its daily windows were refused until midnight, though the counts were on its disks. | It could not tell that nobody had counted meanwhile. The log now keeps the rosters of an absence, which lasts an hour at most. |
| An owner declines one charge, as after a stall or an edit that it lacks | The sender refused all tenants' subjects at that gate for 100 ms more. | The rest is for charges that another gate can take. Others now ignore it. |

The adversary missed the second because it allows a span the highest rate that the span had. That judge is still looser than "a lowering holds within 2 s", which `edit_test.go` now holds.

## Left

- A limit that is put within about 2 s of a gate's going with no hand-over is in doubt, as after a crash. We saw that when a script upgraded the last gate, finished the upgrade and put limits at once.
- After a restore, `limit reopen TENANT` reports a grant and opens no window that has `per`. `--all` does.
- When all of a region's gates start again, a front is ready 2 to 3 s before they can charge its calls. Since mended: a gate greets a front only once it is ready itself.
- Read, and not reproduced: a new region, or one that was away for over an hour, is in doubt about the times whose rosters are dropped. So is a region whose only gate is stopped after it was listed and before its first lease.

## What held

These ran on clusters of real processes, most with 2, 3 or 9 gates and a front in one region. Each ran once.

| Attempt | Result |
|---|---|
| 2,801 random puts, deletions, edits of plans and moves, with shadows, costs and waits, against a model (after the fixes) | All 56,020 answers were the model's. |
| Rolling restarts, also with edits, with a dead keeper or leader, and from 9 gates to 5 and back | No call was refused. Killing the region's keeper cost one. |
| Stops of a region and of the cluster, twice in a row too; a restart during a cut and with no log; pauses; stepped clocks | Refusals ended within 7 s, or once clocks that were put back had caught up. No subject's count ever rose, or fell by more than its calls. |
| Usage, over three such runs | Exactly the 233,590 allows that clients saw. |
| Revocations among held calls, during a cut, pauses, a stop and kills | The last allow came 1.4 s after the acknowledgement. No window had over its 40. |
| Undo, deleting and putting back, a restore, and `per` during an upgrade | As the docs say. |
| 120,000 edits of limits | A front's memory stayed level with a gate's. |

No flood of subjects was tried, and only HTTP was used.

## The tests that changed

| Change | As strict? |
|---|---|
| New signatures in the tests of `rpc`, `envoy`, `limiter`, `pki` and `hop`; `heldHoweverAsked`; a planted bug's text | Yes. No assertion changed. |
| `synctest.Wait` in `inVirtualTime` | Yes. It orders only the test's own setup. |
| `TestALimitWithPerComesWithTheCallsSubject` | Yes. It takes subjects from the product's parser, but also counts six different ones. |
| `front.replicas` and `front.enabled` need have no effect in the chart | Yes, for the older values. |
| The simulation's `call` is split, and its audit forgets a standing when an ID is used again | Yes. |
| The verifier lets a forwarded charge that got a 503 stay spent | Looser, as far as the promise is. It does so with no fault too, and at any gate of a large region. |
| `lab/run` reads a bill with no units as one unit a call | **No.** It is meant for old keepers and applies to all, so only calls with costs would show a bill that lost its units. |

This audit changed one: in half of its plays, the scene `slowDown` now has heirs hear late. Otherwise the second fix hid the rule that it is there to test.
