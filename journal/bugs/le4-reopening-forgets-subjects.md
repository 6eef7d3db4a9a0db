# LE4: after a restore, a reopening gives a subject its spent day again

**Open.**

**Found by** an outside test that followed up earlier leads, on real processes.

**How it shows.** A subject had spent all 20 of its day, 110 s before the backup. After the restore and `limit reopen --all` it got 20 more. The same limit without `per` gave none.

**The cause.** A backup has no counts of subjects, and a gate drops those on its disk in a new epoch. `subject.Counter.fearedDebt` takes a reopened window for unspent.

**The suggested fix, untried.** Keep a gate's saved counts across a restore, by the names of the tenant and the limit. Or leave such windows closed until `--from-zero`.

**The test.** `TestAReopeningDoesNotGiveASubjectItsSpentDayAgain`, in `internal/subject`, is expected to fail. Its control passes.
