# OP8: after a migration, a new long limit with `per` allows nothing

**Fixed, in every format.**

**Found by** an outside test of the operator's tools, on real processes.

**How it showed.** A key got 0 of 20 a day, in all five regions. The same limit without `per` gave 20. Only `limit reopen --all` helped.

**The cause, as the code then was.** `grant.Table.Reopened` looks for a grant, and `CarrySpent` opens the window without one.

**The fix.** A gate goes by whether the log has opened the window, with or without a grant.

**The test.** `TestANewLimitIsOpenToSubjectsAfterAMigration` failed first.

**The cost.** None.
