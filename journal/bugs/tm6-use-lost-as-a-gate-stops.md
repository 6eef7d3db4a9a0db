# TM6: a used key is not seen if a keeper dies just as its gate stops

**Open.**

**Found by** an outside test of the fixes to keys and restores.

**How it shows.** A gate allowed a call and stopped, and its keeper was killed at the end of the drain. In two of nine runs the key showed as not seen, though the bill had the call.

**Likely cause.** This is what is left of [BI3](bi3-crash-forgets-uses.md). A keeper gives its receipt up to a quarter of a second before it passes a use on, and a gate that has stopped cannot report it again.

**Suggested fix, untried.** Have the keeper save or pass on a stopping gate's uses before it logs the stop. The gate's last round should also heed `usesLost`.

**Test.** `TestAUseOutlastsACrashJustAfterItsReceipt`, in internal/keeper, is expected to fail. It has one keeper, and stands in for the crash by deleting what a stop writes.
