# U2, U9, U10, U25, P5: bills that were short, and succeeded

**Fixed.** A bill that may be short is refused. If the caller allows a partial one, it says so to every role, and the command exits with 3.

**Found by** the outside readers of bea300c (U2, U25, P5), though it was known that no backup holds usage. U9 was already known from [the fourth audit](../audits/audit-4.md), and U10 from a finder who was not recorded.

**How it showed.** After a restore, bills had 3% of the calls (U2). They lacked a file whose good copies were silent (U9), and the calls of a region that was cut off (U10).
A new keeper answered from a list that was minutes old (U25), and one that was cut off gave the export for 1.4 s (P5).

**Cause.** A majority of regions was enough, and empty keepers counted towards it. Silent keepers were only a warning, which a tenant never saw. A lane was level once it had copied its first list, however long that took.

**Fix.** `Archive.Doubt` gives the reason why an answer may be short, and `ListUsage` refuses on any. A lane is level only on a recent list, with last uses included. Every page asks the log for a proof.
The command also fails if an older keeper names a silent one.

**Tests.** `TestABillThatMayBeShortIsRefusedOrSaysSo`, `TestAKeeperIsNotLevelOnAnOldList`, and `usage.txtar` for the exit status.
`TestUsageCountsOnceThroughRepeatsStopsAndBadDisks` read a bill while one keeper was stopped. It now allows a partial one there, and expects the same count.

**Cost.** Bills are refused in faults that used to give a warning. Each page takes a round trip more. The admin API has `allowPartial` and `partial`.

**A second reader** tried restores, silent keepers and silent gates. The first two held, and [the last did not](usage-silent-gate.md).
