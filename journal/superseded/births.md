# A new limit is dealt only to gates that can hear of it

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: an account is born no earlier than the sealed roster that drops a gate. A bucket's first fill goes to the first gates that run, or to an heir. This stands,** from format 9 (`ledger/birth.go`).

## The problem

A limit that was made as gates stopped was dealt to them, and lacked their parts: 80 or 0 of 100 on real processes. So did a bucket, which also began empty if no gate was running.

## The options

| Option | Result |
|---|---|
| Gates wait for their last roster to end, and an heir adopts the new limit ([C28](../bugs/c28-added-after-a-stop.md)) | The part waited for up to a minute, buckets got 66 of 100, and a log that lagged by 1.5 s gave 50. It is removed. |
| The ledger puts the birth off until that roster has ended | Chosen. The limit is whole at once. A birth is put off by 10 s at most, since no window opens before the horizon reaches it. |
| Write the rows of all unfilled buckets again when the first gates come ([C31](../bugs/c31-new-bucket.md)) | Not built again. After a large import that is one entry of any size. |
| Gates derive the first fill from the first roster that has any gate | Chosen. It writes nothing. |

A gate that stops out of touch renounces the first fill of buckets that it has not heard of, as it does windows. Its heir takes that part as a lot from the bucket's first second.
Only a bucket that was made in format 9 has `firstEdition`, so no gate of the earlier release can have filled what an heir adopts.

## What shows it

The tests in `birth_test.go`, `born_test.go` and `added_test.go` were expected failures. If a gate is filled with what it has renounced, 10 of 400 histories overspend. If an heir adopts an edited bucket, a bucket of 10 passes its burst.

## What is left

Nobody remembers a bucket's first terms. So it still lacks the part of a gate that stopped out of touch, if it is edited before the heir has started.
It starts empty if, before any gate runs, its burst is raised or it is edited by way of a plan. It then fills at its usual rate.
