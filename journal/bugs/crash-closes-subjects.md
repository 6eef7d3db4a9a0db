# A crash refuses subjects that had spent almost nothing

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** our design of subjects.

**How it shows.** One of two gates is killed. In simulation, 13 of 24 tenants then get `share_empty` for every subject until the window ends.

**The cause.** Only one gate has [a tenant's counts](../superseded/subjects.md), so any subject may have spent everything.

**With no crash.** A region that was new, or had been away for over an hour, doubted every time whose rosters the log had dropped. From format 10 the log remembers until when those listed each region, and keeps the rosters of a region's last stop for a day. `TestARegionThatIsNewOrWasLongAwayFearsOnlyItsOwnCrash` failed first.
A limit that is put within 3 s of a stop in format 8 is still in doubt, since such a gate hands nothing over. No fix of that has been tried.

**The suggested fix, untried.** Have a second gate follow the counts. Each call would then wait for it.

**The test.** `TestACrashShutsNoSubjectOut`, in `internal/subject`, is expected to fail. Its control passes.
