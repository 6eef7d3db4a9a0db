# C1, C2, C4, C6, C12, C15 and C19: findings of the audits that belong to other bugs

Each of these turned out to be a case of another bug, or of its fix. That bug's page has the whole story and the cost.

**Found by** [the fifth audit](../audits/audit-5.md) (C1, C2, C4, C6), [the sixth](../audits/audit-6.md) (C12, C15) and [the seventh](../audits/audit-7.md) (C19). A second reader of the fix to U27 also found C15.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| C1, C19 | An unused bucket of 100, whose burst went to 101 and back during deploys, gave as few as 0 calls, and later 79. | An edit destroyed the units that were on the move. After the first fix, each lot paid the whole of a lowering. | Partly fixed, as [K3](k3-q10-surplus.md). | `TestASlowBucketKeepsItsUnitsWhateverMovesAtAnEdit`, `TestABucketThatIsLoweredDuringADeployStaysFull` |
| C2 | A window that was lowered and raised during clean stops ended at 1,530 of 1,534. | A hand-over left out seats, and a gate that stopped in debt was paid twice. | Fixed, with [P4](q5-p4-raises.md). | `TestRaisesAfterALoweringCanBeSpentThoughRegionsStopCleanly`, `TestEditsAndCleanStopsCostNoUnit` |
| C4 | 139 calls were `stale` during the largest moves between plans, on four cores. | Probably the keepers' time over an entry, which came out of every lease. | Not seen in one run since the fixes of [K8](k8-slow-nodes.md). | `TestProofsGoOnWhileEveryKeeperAppliesACostlyEntry` |
| C6 | After gates were killed, an hour that was lowered ended at 125 of 121. | Nobody knows what a dead gate spent. | Open, as [Q1](q1-lowering.md). | `TestALoweringHoldsAfterAGateThatHadSpentItsPartWasKilled` is expected to fail. It has a short window. |
| C12 | After one kill, a window that was lowered to 480 ended at 215. | No withheld unit was released while any gate was missing. | Only what the missing gates can owe [stays withheld](q1-lowering.md). | `TestALoweringAfterAKillCostsNoMoreThanTheDeadGateWasDealt` |
| C15 | After every node was paused, bills lacked up to 5 s of calls. | A sum's run of parts could span an itemized part. | A run [has only consecutive parts](u26-usage-left-open.md). | `TestNoSumHidesAPartThatWasItemizedBetweenItsOwn` |
