# A crash refuses subjects that had spent almost nothing

**Open.**

**Found by** our design of subjects.

**How it shows.** One of two gates is killed. In simulation, 13 of 24 tenants then get `share_empty` for every subject until the window ends.

**The cause.** Only one gate has [a tenant's counts](../decisions/subjects.md), so any subject may have spent everything.

**The suggested fix, untried.** Have a second gate follow the counts. Each call would then wait for it.

**The test.** `TestACrashShutsNoSubjectOut`, in `internal/subject`, is expected to fail. Its control passes.
