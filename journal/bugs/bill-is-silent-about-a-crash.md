# A bill did not say that a gate had crashed

**Partly fixed.** The bill names the hour. The calls stay lost, and the command exits with 0.

**Found by** a review of the known issues.

**How it showed.** A gate was killed with up to 15 s of calls unreported. The keepers knew, and the bill succeeded in silence.

**Cause.** Only the start's row told of the crash. No bill looked at that once the start was over, and it was soon deleted.

**Fix.** `ListUsage` gives, as `crashHours`, the hours in which a start ended with no last claim, and `tollgate usage` warns of each. A row for each day keeps them once the start's own row is about to go.
It still exits with 0. The manual promises that a killed gate needs no write-off, and status 3 would stop every billing job for a month in which one gate was killed.
To lose no call, a gate would have to sync its disk before each answer.

**What failed.** Commit 5fe7e1cb saved the hour as soon as a row said that its gate had died. A retirement says so of a paused gate too. One woke and handed over every count, and the warning stayed, so `TestRegionsComeAndGo` failed.
Retired gates are now left to the bill's own word on retirements, and an hour is saved only when no late claim can take it back.

**Tests.** `TestABillNamesTheHourOfACrash` and `TestABillTakesNoRetiredGateForCrashed`.

**Cost and limits.** Each day with a crash keeps a small row. A gate that stopped with no keeper in reach may be named too, though it lost nothing. A crash in the minutes before its region is retired is not named.
In format 8 the warning ends when the start's row goes. A bill does not name what an admin has written off: the audit trail does.

**The test of what is open.** `TestABillThatMayLackCallsDoesNotSucceed`, in `cmd/tollgate`, is expected to fail. It shows the exit status, with a stand-in for the keeper.
