# BU11: a shadow that was enforced just after a cut allowed 800 more

**Found by** an outside test of bursts, on real processes.

**How it showed.** A region was cut off, and counted all 1,000 of a shadow before its lease ended. The shadow was enforced just then, and the other regions allowed 800 more.

**Cause.** Gates withheld their units for 1.2 s. The log had not yet noticed the cut, so they then took it that nothing was owed.

**Fix.** The fence waits for the cut region's answer, however long that takes. See [the decision](../superseded/fences.md), which also has what failed on the way, and the cost.

**Test.** `checkEnforced` in `internal/quota/safety/enforced_test.go` judges the adversary's allows. Without the fence, 29 of the 200 histories of `TestCountOverspentHistoriesOfShadowsAndStops` overspend,
and `TestNoHistoryOfLateMessagesPassesATightenedLimit` fails too. On real processes, three cuts allowed nothing more.
