# Edits of a plan can bring back the fear of a crash

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It is what is left of [TE2](te2-two-raises-after-a-crash.md), and only refuses calls.

**Found by** the random edits that test that fix.

**How it shows.** A tenant moved to a plan, and five minutes later a gate crashed. After eight quick edits of the plan, one to a rate of 1 a second, a new subject got 29 of 100.

**The cause.** The plan's [eras](../superseded/subjects-in-doubt.md) do not say what it had gained when the tenant joined. Once they are joined, the tenant's old burst is refilled at their lowest rate, from four minutes after the move.

**What was tried.** The tenant now takes over the plan's time of paid debts, once its old burst is surely refilled. That mends all but recent moves. To take it sooner could forgive a real debt.

**The test.** `TestNoEditMakesMoreOfAnOldCrash`, in `internal/subject`, is expected to fail for a recent move. Its control passes.
