# W4, W9 and W10: the debts of a lowering are paid at once

**Decision.** When a lowering leaves a region with less than it has spent or given away, brokers settle that within about a second. This stands.

**Found by** the outside readers of bea300c.

**How it showed.** A limit of 1,000 was lowered to 100, one region's share stayed at 239, and its power loss took all that was left (W4). A lowered limit could stop one call
short, with `share_empty` for ever (W9). At a cost of 51, a limit that was lowered to 100 allowed 102 more (W10). With no fault, a window of 1,219 could reach 1,544 over 5 s after its lowering.

**Cause.** Debts stayed for the rest of the window, and each region only held back a part of its share. That is exact only while every region knows what the others have spent,
and while no transfer changes the part. A region also counted as idle, and gave all away, while calls that it had just served were unreported.

**Fix.** A broker that sees debts recalls its gates' units, reports what it has spent, and gives up its part of the debts (`broker/debt.go`). The log pays debtors from the reserve (`Ledger.payDebts`).
Then the region returns what it holds beyond its resting part. These are ordinary transfers, so the bound is untouched. While a region that should pay is out of reach, nobody pays and regions hold back as before.
Units that were granted to waiting calls now count as not idle, and a region that may use less than one call yields to another that asks.

**Tests.** `TestNoHistoryWithoutFaultsPassesALoweredLimit` is a new adversary, whose judge allows no call above the new limit after 5 s. It fails on the old code, and so do
`TestAPowerLossAfterALoweringTakesOnlyTheUsualRegionsPart`, `TestALoweredLimitEndsWithLimitReached` and `TestALoweredLimitAllowsAtMostThatMuchMore`.

**What the adversary found in the fix.** In one history of 33,600, a broker heard of the lowering after its gate had reported, and never told the log what was spent. It now looks at every window that it has
marks of (`TestABrokerThatHearsOfALoweringAfterItsGateReportsWhatWasSpent`).

**Cost.** A lowering writes a few rows for each window that it leaves with debts. An edit of a plan has each broker look at every long account, 2,000 at a time. The log pays debts only in format 8.

**A second reader** played lowerings among crashes, cuts and reopenings, and found no overspend. Once debts were paid, no test failed if regions held nothing back, so `TestRegionsHoldBackTheirPartsOfADebtThatCannotBePaid` holds that rule.
Nobody has measured whether the 5 s hold when a plan with a hundred thousand busy tenants is lowered.
