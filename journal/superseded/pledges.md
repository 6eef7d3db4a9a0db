# A lowering holds while its debtors are silent

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: one gate collects the most that silent gates can owe, and withholds it until they return or are known to be dead. A deposit that may hold a debt is delivered at once. This stands, but a pledge is [no longer released at a death](lowerings-hold.md)** (`holder/pledge.go`, `ledger/deposit.go`).

## The problem

Only a debtor collects its debt ([Q1](../bugs/q1-lowering.md)). While it was paused, cut off or stopped, the others spent units that it had spent already. The proof that nothing can be done holds only for a gate that never returns.

## The options

| Option | Result |
|---|---|
| Every gate withholds all of its units while a gate may return | It held the limit in a trial, but missed a gate that had yet to open the window and one that fell silent at the lowering. It refuses every call, however small the lowering. |
| Every gate withholds the most that can be owed | Not built. That is needed once, and not at each gate. |
| The gate that gathers takes on the debt, and goes below zero | Not built. It would pay real debtors with units that it does not have. |
| That gate collects the amount, and withholds what it gets | Chosen. With one of six gates silent and 600 lowered to 480, the others allow 380, which is exact. |

The duty follows from the ledger alone (`Deal.DoubtOf`), so a new gatherer takes it up after a roster or a snapshot. For 19 s after a lowering every gate keeps the account on a timer, in case a roster shows a silent debtor.
Pledged units are counted apart from those that the lowering withheld, and are released if the debtor is dead. So a kill costs what it did.

A stopped region's debt waited in the log for a minute ([C32](../bugs/c32-lowered-while-stopped.md)). To withhold for it refused idle tenants for that long. The log now delivers it to any gate, if an edit from 15 s before the deposit or later can have left debts.

A shadow can be in debt with no lowering ([T10](../bugs/t10-raise-after-a-lowering.md)). So when it is enforced, each gate pledges all for 1.2 s, which is one full round of collecting. We leave that out while the window has a reserve, which debtors take first:
otherwise enforcing a plan would refuse its largest tenants, however idle.

## What went wrong on the way

- **Early delivery called windows spent.** The heir reported the stopped region's spending as its own, and a gate whose feed lagged counted both. Two tests of 100 histories each showed it once. A delivery now names its region, and the heir reports no spending for 2 s.
- **Gates that return together** spent their own units before a debtor among them had asked. So a gate with no lease pledges all. Without that, 46 of 200 histories fail.
- **Units that no debtor could reach** passed the limit in 2 of 4,500 histories: the hand-over of a gate that never heard of the lowering, and frames that were repeated to a gate after a pause. Those are pledged too, and none of 8,000 more failed.

The tests are in `safety/silent_test.go`. Without the gatherer's pledge, over half of the histories of `TestALoweringHoldsWhileItsDebtorsAreSilent` fail.

## Costs, and what is left

- A gate that is stopping looks silent for its 3 s. So a deep lowering during a deploy can refuse a tenant for some seconds more. A machine that vanishes costs the pledge for the rest of the window.
- One tenant's lowering sends all of a stopped region's units abroad.
- A plan that is lowered during a cut makes one gate collect for each tenant. We have not measured that on a large plan.
- Windows of 10 s or less have no ceiling in the ledger, and so no pledge. Nor is there one for the debt of a shadow whose gate is silent as it is enforced.
