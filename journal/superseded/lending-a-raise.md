# A region lends a raise only once the log has its word

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**It stands, from format 9,** for windows of an hour or more (`long/lendingcap.go`, `broker/raise.go`).

**The problem.** A region lost power with 20 units of 100, and the limit was raised to 1,000 a second later. The tenant got 800 calls and not 980, since the region's broker might have heard of the raise and lent it ([W19](../bugs/w19-raise-while-down.md)).

| Option | Calls of 980 | Cost |
|---|---|---|
| Go by the region's horizon, as format 8 does. | 800, if the raise comes within 5 s of the loss, or the region fails again as it returns | A region that returns gives 503 for raised limits, for a moment. |
| Every broker tells the log of every raise at once. | Not built | A plan of 120,000 tenants would write 600,000 rows. |
| **A broker lends its old share, and tells the log when it has less of that left than it has spent.** | 980 in both cases | A burst beyond the old share needs one retry. The word goes with any other change to the window, and an idle tenant writes no row. |

**Why it is safe.** Each region has a cap: the ceiling before the window's first raise, or a higher one that its broker has put in the log. A broker lends and gives only under the cap that it knows,
a cap never falls within its window, and the next broker assumes the share under the cap. The word goes with the broker's record of doubt, so the raise is never counted among what missing gates may have.

It also does better than the old rule for a region that heard of a raise and never used it: two outages and two raises now leave 960 of 1,000, and not 940.

**Found by reading.** A reopening takes a silent region's share under the new limit, which can leave less than nothing under its cap. So the assumed amount is never less than what is known to be spent.
A plan's cap lapses when its window ends, because a tenant that changes plan keeps its cap only for the open window.

**Tests.** `broker/raise_test.go`, with a new adversary. The two older adversaries of raises now play in each format and across the upgrade. All three passed with `-histories 6000`. Four rules are planted against it.

On real processes, in the row `power-cut` of `spendable`, the worst tenant whose limit was raised from 100 to 1,000 got 94.9%. Every rule of `TestEveryRuleIsNeeded -rules` was caught.
