# Answers in place of timers, after a limit is tightened

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** After a lowering or an enforcement, nobody spends what another gate may owe until that gate has answered, or its worst case has been counted.
Short windows have a fence from format 10 (`custody/fence.go`, `custody/statements.go`). So have [enforced buckets](../bugs/ua3-enforced-shadow-bucket-forgets.md#the-second-fix). Long windows have lost [their 2 s of grace](../bugs/mo2-enforced-long-shadow.md).

## The problem

Gates withheld units for a fixed time after such an edit, and each way for a unit to arrive needed a case of its own. An outside test found three that had none:
[BU7](../bugs/bu7-enforced-shadow.md), [BU11](../bugs/bu11-enforced-after-a-cut.md) and [BU14](../bugs/bu14-units-on-the-way.md). The adversaries went by a window's highest limit, and saw none of them.

## Options

| Option | Outcome |
|---|---|
| Withhold in more cases, for longer | Not built. Any time is too short for a message that is late enough. |
| Ask every gate about every account | Not built. A plan of 40,000 on ten gates needs 360,000 questions from each gate. |
| Record each gate's answer in the log | Not built. It needs a leader, and a debt that nobody can pay would hold back the gate's answer for every other account. |
| One statement from each gate: the last edit that it has, and the accounts that it owes | Chosen. A gate that starts later learns from any other that all had answered. |

A fence leaves units in the balances, and only keeps calls from them. So draws, raises and messages need no cases.

## What went wrong on the way

The adversary found each of these, once it judged every allow.

- A gate that had just loaded a snapshot knew only an account's last edit, and told the others that the one before was settled.
- The same gate ignored a missing debtor, rightly, and then told the others that nobody owed anything.
- A gate that joined and left while the log's time stood still did not count as missing.
- To count every lost gate against a window of 10 s closed it when a pledge would have done. Only a clean stop drops such a window's debt.

An outside test then found that any later death shut a raise out ([TD1](../bugs/td1-fence-shuts-out-a-raise.md)) or closed a limit that was put back ([TD4](../bugs/td4-put-back-stays-fenced.md)).
Statements now give amounts (`custody/census.go`).

## Cost

For how long calls were refused, in seconds from the first refusal to the last, in the best and the worst of five regions. Each region had two gates and called ten times a second.
Each figure is from one run on real processes, all on five cores of a busy machine.

| Edit | Half an hour | A day |
|---|---|---|
| One tenant's shadow of 1,000 is enforced | 0.1 to 0.2 | 0.6 to 0.7 |
| The same, after a burst of 400 at one gate | 0 to 0.2 | 0.9 to 3.0 |
| One tenant's 5,000 is lowered to 1,000 | 0 | 0.2 to 0.4 |
| The same, after a burst of 400 | 0 to 0.1 | 0.3 to 3.7 |
| A plan of 40,000 idle tenants is enforced | 0.1 to 0.2 | 0.7 to 0.8 |
| The same, when all have called and one in eleven has spent 300 at one gate | 0.1 to 0.3 | 2.2 to 3.0 |
| That plan is then lowered to 600 | 0.5 to 2.4 | 0.7 to 0.9 |

The refusals were `share_empty`, but for 11 `quota_unavailable` in the last two rows of the daily plan. A call to a limit that has not been edited tests one more flag, in a cache line that it reads anyway.
While a cluster has any edit of this kind on record, a change of the roster makes each gate prepare a statement, which it sends only to a gate that asks.

## What is left

- The withholding at a lowering (`grant/raise.go`, `withholdUnasked`) stays. It bounds the first 5 s, and serves formats 8 and 9, in which an older keeper still takes these edits.
- A pledge for a missing gate is still released on a timer once that gate returns. The fence closes again first.
- Which windows a fence covers goes by the gate's clock, the edit's date and the gate's horizon. The judge skips histories with a wrong clock.
- A front, or a gate that the roster does not list, makes no statement. It answers [through the log](../bugs/rc4-shadows-dropped-counts.md).
