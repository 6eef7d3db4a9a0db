# A seal checks the date of an edit

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: a lowering or a deletion waits for a seal, and the ledger relies on its date only if that shows that gates heard of it within four minutes. This stands,** from format 9 (`ledger/late.go`).

## The problem

The ledger forgets a lowering after four minutes of the log's time, and gives a deleted limit a new account some minutes later. But an entry keeps its time however late it is committed, and gates go on opening windows meanwhile.
In simulation a window of 100 then allowed 150 ([Q20](../bugs/q20-lagging-lowering.md)).

## The options

| Option | Result |
|---|---|
| Cap every proof at four minutes past the log's time | Tried earlier. It stops every short limit while there is no leader. |
| Distrust edits from just before a leap of the log's time | Not built. Entries that are committed late need show no leap. |
| Date each account's edit again at its seal | Not built. That writes every row twice. |
| Keep one span of time in which some edit was late | Chosen. |

A seal's horizon is as far as any gate that lacked the entry can have opened windows. If that is over four minutes past the edit, no window up to there is pinned, and no later deletion frees an account for an hour.
The same holds while an edit of that age is still unsealed. Each of the three rules has a test in `putback_test.go` that fails without it.

## Costs

Each such edit is followed by a seal, which is one small entry. After a late one, a raise in a window that was then open misses the part of a killed gate, and a limit that is put back within the hour may lack the parts of gates that stopped.

A bucket's edits are checked too. A gate that loaded after a raise which was ten minutes late was credited from its date, and allowed 18,050 where the bucket had gained 600. A snapshot now says how late edits have been, and which wait for a seal.
Long windows need no check, since no broker opens one while the log stands still. `TestALongLimitHoldsWhenItsEditIsCommittedMinutesLate` passed with no change.
