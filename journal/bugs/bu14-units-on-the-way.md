# BU14: a burst beside an enforcement took a window of 1,000 to 1,240

**Found by** an outside test of bursts, on real processes.

**How it showed.** A tenant burst just as its shadow was enforced. 20 of 78 such windows passed their limit.

**Cause.** A gate withheld what it had at the instant of the edit. Units that were then in a message arrived afterwards, and calls spent them.

**Fix.** The fence keeps calls from a window's units, however they came. See [the decision](../superseded/fences.md), which also has what failed on the way, and the cost.

**Test.** `checkEnforced` in `internal/quota/safety/enforced_test.go` judges the adversary's allows. Without the fence, 29 of the 200 histories of `TestCountOverspentHistoriesOfShadowsAndStops` overspend,
and `TestNoHistoryOfLateMessagesPassesATightenedLimit` fails too. On real processes, none of 60 windows passed its limit.
