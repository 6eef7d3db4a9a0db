# TD1: after an overspent shadow was enforced, any gate's death made a raise worthless

**Found by** an outside test of the [fences](../superseded/fences.md), which had caused it.

**How it showed.** A shadow of 100 had counted 150, and was enforced. An idle gate was killed 25 s later, and the limit was raised to 1,000. The tenant got 0 of 850.

**Cause.** Nobody could pay the debt, so the fence stayed. It did not remember who had answered, and took every missing gate for one with an unknown count.

**Fix.** A statement says how much its gate owes, and a fence keeps the last full set of those (`custody/census.go`). A debt counts as lost if its gate has left
and it may be with a missing gate or in a deposit. The gatherer pledges the sum. Statements carry that sum too, so gates that start later learn it.

The new test also found an excess in the old code. After a debtor's crash and a deploy, no gate knew of the debt, and a raised window ended at 3,025 of 3,000. That is gone.

**Tests,** in `safety/answered_test.go`. `TestAGateThatHasAnsweredCostsOnlyWhatItHeldOrOwed` and `TestNoHistoryOfLostDebtorsPassesARaisedLimit` together failed 292 of 1,200 histories before.
On real processes the tenant now gets 850.

**What failed on the way.** We first expected a dead gate to cost only its balance. A raise that undoes a lowering also gives it back its earlier opening and draws, as it did before there were fences.

**Cost.** A statement has a number more for each debt, and is sent again when a debt shrinks. While a missing gate owes units of an enforced shadow, each change of the roster
refuses that limit's calls until all gates have answered again. We measured neither.
