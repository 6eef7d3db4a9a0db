# BU7: a short shadow that was enforced at what it had counted allowed hundreds more

**Found by** an outside test of bursts, on real processes.

**How it showed.** A shadow of 500 had counted 1,500, and was enforced at 1,500. It allowed 397 to 488 more. A shadow of 1,000 in 4 s reached about 1,250.

**Cause.** Gates withheld their units at an enforcement only if the reserve was empty, and the raise had made one that was smaller than the debts. On windows of under 5 s they withheld nothing.

**Fix.** Every short window is fenced at an enforcement, whatever its reserve and length, until every gate has stated that it owes nothing. See [the decision](../superseded/fences.md), which also has what failed on the way, and the cost.

**Test.** `checkEnforced` in `internal/quota/safety/enforced_test.go` judges the adversary's allows. Without the fence, 29 of the 200 histories of `TestCountOverspentHistoriesOfShadowsAndStops` overspend,
and `TestNoHistoryOfLateMessagesPassesATightenedLimit` fails too. On real processes, both cases now allow nothing more.
