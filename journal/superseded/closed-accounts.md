# A closed account keeps its books

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: a deleted or staged limit only stops gaining units. Staged terms are kept aside, and an account lapses before it retires. This stands,** from format 9 (`ledger/closed.go`).

## The problem

`Closes` meant both "charge nothing" and "keep no books", but a closed account can come back in the middle of a window. Gates that stopped meanwhile passed on the old limit's units and no places.
On real processes a limit of 100 then allowed 670 to 760, an idle tenant got 0, and a bucket came back empty.

## The options

| Option | Result |
|---|---|
| A second path through the gates for windows that were "lately closed" | It mended the overspend. But a window that began over four minutes after the deletion still gave 0 of 100, a bucket 0 of 100, and a draw that crossed staging was lost or overspent. It is removed. |
| Keep the books of every closed window | A late message then reaches the next account with the same ID. With that rule taken out, the test below fails. |
| Pin a window at zero if it has no books | Built earlier ([C30](../bugs/c30-put-back-after-a-deploy.md)). It misses a gate that stops just as the limit comes back, and every first call needs a draw. |
| Let an account end in two steps | Chosen. |

An account could come back for as long as its ID was not free, and its books had to end minutes before that. So some window always had a limit and no books.
Now it first *lapses*, when it used to retire. After that the same limit gets a new account, and the old one keeps its books for four minutes more and then waits out its last window.

A staged slot is marked `aside`, and an account that follows it keeps its own terms. So putting the plan is an ordinary raise or lowering, and giving it up leaves nothing behind.
The log refuses a draw on a closed window, so gates need no rule for one.

## What shows it

`TestALimitEndsExactlyWhateverItsStateWhileGatesRestart` and its twin for buckets restart gates while a limit is deleted, staged, a shadow or not yet made. Without the books, 126 of their 400 histories fail. With them none of 3,200 did.
`TestCountOverspentHistoriesOfClosedLimitsInAnUpgrade` raises the format in the middle of such moves. On real processes the deleted bucket now comes back with 100 of 100.

## Costs, and what is left

- A deleted limit's ID is free about 8 minutes and a window later than before. Until then a gate that stops sends a message for it.
- In format 8 gates do as its release does, with its bugs. That includes a window in which gates were restarted, with a limit staged, before the format was raised.
- A bucket and a long window still take staged terms at once, since the ledger records one edit for all of a slot's accounts. A deleted bucket therefore filled at the staged rate, and allowed 4,798 where 4,022 were promised. It now gains nothing while it is staged, which costs those seconds' refill.

**A wrong guess.** We first read `aside` from the slot's `Closes`, with no new field. The digest of format 8 caught that.
