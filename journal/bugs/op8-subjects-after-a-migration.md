# OP8: after a migration, a new long limit with `per` allows nothing

**Open.**

**Found by** an outside test of the operator's tools, on real processes.

**How it shows.** A key got 0 of 20 a day, in all five regions. The same limit without `per` gave 20. Only `limit reopen --all` helped.

**The cause.** `grant.Table.Reopened` looks for a grant, and `CarrySpent` opens the window without one.

**The suggested fix, untried.** Go by whether the log has the window open (`ReopenedSince`).

**The test.** `TestANewLimitIsOpenToSubjectsAfterAMigration`, in `internal/quota/broker`, is expected to fail. Its control passes.
