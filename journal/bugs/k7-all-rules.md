# K7: nothing bounded all tenants' rules together

**Fixed.**

**Found by** our own work on [the weight of rules](../decisions/weight.md) and [the third round of attacks](../audits/attacks-3.md). It was already known when the outside readers of bea300c listed it.

**How it showed.** By arithmetic. A tenant's token may save a weight of 115 million, which takes up to 49 MiB at every gate, so a few dozen tokens could fill them all.

**Fix.** Keepers keep the sum of all rules' weights in memory, and work it out from the tenants' counts when they load. A tenant's token cannot add weight past a sum of 1.2 billion, which is about 500 MiB.
If that were all, eleven tokens could stop every other tenant from writing a rule. So a tenant whose rules weigh at most a million, or some 700 ordinary ones, may go on to a sum of 2 billion, and it takes 800 more tokens to fill that.
An edit that adds no weight always passes, and so does every edit of an operator's, though its rules count in the sum.

From format 8 the log makes the test. Before that, the keeper that takes the request makes it, and does not count the edits that are on their way. An older keeper makes no test.

**Test.** `TestAllTenantsRulesTogetherWeighOnlySoMuch`, in both formats. We did not fill a real gate to the bound.

**Cost.** A new refusal, `failed_precondition`. The bound is fixed, so in a cluster whose rules honestly weigh more, only operators can add to them. `tollgate_keeper_rule_weight` shows the sum.

**A second reader** compared the sum at keepers that restart and take snapshots, through edits and undos, and it agreed. 300,000 ordinary rules come to about a third of the lower bound.
