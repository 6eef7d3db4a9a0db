# R3: the windows that the log passed through can be granted again

**Decision.** After a put-back those windows are still closed at first. `tollgate status` says when they come, and `limit reopen --all`, which the runbook now calls for, grants them again. This stands.

**Found by** the outside readers of bea300c.

**How it showed.** The log was 90 s ahead for 20 s. A minute after the put-back, every limited call got `limit_reached` for 31 s, with no warning and no remedy.

**Why they are not simply opened.** A call that was allowed while the log was ahead named a future window, and nothing records what was spent of a short one. To open it unasked could allow twice its limit under one name.
Gates could report which accounts they had charged, but that would spare only the tenants that were idle.

**Fix.** `reopen --all` sets `Deal.reopenedAfter`. Closed windows of any length that start after that are dealt as usual, and their answers state twice the limit, as for any grant.

**Tests.** `TestAMinuteThatTheLogPassedThroughIsClosedUntilAnOperatorGrantsIt` and `TestADayThatTheLogPassedThroughCanBeGrantedBeforeItComes`. Both fail without the fix.

**Cost.** One field of the feed in format 8. A later restore or put-back closes those windows again, until the command is repeated.

**A second reader** read this against a restore, a put-back and the raise of the format, and found nothing.

**What is open.** Until an operator runs that command, even an idle tenant is refused. `TestADayThatTheLogPassedThroughWithNoCallIsWhole` shows it, as an expected failure.

**The second attempt closed only the long windows of which the log had a record of use.** The idle tenant then had its day. But calls reach the log up to 90 s late, so a day that was spent
just before the put-back was dealt again, and allowed 101 of 100 (`TestADayThatWasSpentJustBeforeAPutBackIsNotDealtAgain`). It was not kept.
To be safe, a broker would have to wait for an entry before it lent anything of a window that follows a leap. Every tenant's first call after a long outage would then be refused,
and short windows and the tenants that did call would still need the command.

**A third reader** found no safe fix that ends the need for that command. A window that was spent under its name has nothing left, so its tenant is refused until an operator grants more, whatever the log records.
Only idle tenants could be spared, and only if every gate of the old era reported before its marks were dropped.

**The third attempt tried those reports,** in the brokers' test world only. It asked every running gate what it had spent of the future day, and if all said nothing, reopened that day when it came. The idle tenant then had its 100 calls.
But a gate that had allowed 5 calls was killed and started again before the put-back. The log knew of 4, every running gate said nothing, and the day allowed 101 of 100. So it was not kept.
A safe version must also know that no gate died while the log was ahead, and must remember each account's verdict until its window comes. The ledger forgets its spenders as an era begins, and has no row for such a verdict.
Nor has the log a command that opens a window with no grant, so the idle tenant's answers stated a limit of 200 that no operator had given. It needs a new report, row and command, which is a new format, and was not built. It would still spare only idle tenants.
