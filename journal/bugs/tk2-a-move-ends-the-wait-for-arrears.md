# TK2: a change of plan ended a subject's wait for arrears

**Fixed.**

**Found by** an outside test of [RC4's fix](rc4-shadows-dropped-counts.md), on real processes.

**How it showed.** A front owed 150 calls of a plan's shadow with `per`. The plan was enforced, and the tenant then moved to another with the same limit. One key got 350 of 200.

**Cause.** An account that leaves a plan takes the date of its enforcement along. `RecordEdit` did that only for the windows that keep all of their edits, and so not for long ones or buckets.

**Fix.** It does so for every account.

**Test.** `TestNoEditEndsTheWaitForArrears` failed first, for a day and for a bucket.
