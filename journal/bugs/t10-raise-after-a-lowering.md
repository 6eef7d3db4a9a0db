# T10: a raise after a lowering overspent a window of under an hour

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, and so is [a shadow that is enforced](../superseded/pledges.md). A partial raise after a kill still loses more than the dead gate's part.** The rest of this page is from before that.

**Found by** a tester of quota, on real processes with no fault.

**How it showed.** A tenant made 200 calls of 1,000 in one region. Its limit was lowered to 0, and 12 s later raised to 200. The other regions then allowed 31 to 37 more calls, for each of four tenants.

**The cause.** [A lowering](q1-lowering.md) to below what was spent leaves debts that no gate can pay. At the raise, every gate could spend its new units at once, and the debtors asked for them 300 ms later.
A raise that went to the reserve was open to the same race. No test saw it, since the adversaries held a window with edits only to its highest limit, or waited 5 s after each edit.

**The fix** (`grant/raise.go`). A debtor asks every gate, and takes all that they and the reserve have. So a debt can be outstanding only if a gate has been asked, has no units, and sees none in the reserve.
If such a gate hears of a raise to below the window's earlier limit, it withholds all that its opening, seats and draws gain, and draws nothing for calls. From there the rules of a lowering apply.
Debts are paid from the withheld units, and the rest are released after 4.5 s, but for the most that missing gates may owe.

- A gate that joined in the last 4.5 s counts as asked, since it may not have been yet.
- A gate that stops tells its successor that it was asked, in a field that a hand-over already has.
- A raise that comes before the debtors have asked is within the lowering's 5 s, and they collect from it as they would have.
- A bucket has no such debts, and is not affected.

We did not withhold at every raise that follows a lowering. That is simpler, but it would refuse a busy tenant that is far below both limits.

**The tests** are in `safety/raise_test.go`. `TestNoRaiseAfterALoweringPassesTheLimit` and its twin with restarts play several lowerings and raises, of own limits and plans, and hold every call to the highest limit of the last 5 s.
Before the fix, 81 of their 200 histories failed. Stories cover windows of 10 s, costs, a gate that has just started, a debtor that is cut off, and the raises that must still be spent at once.

**The cost.** If a tenant has used up a lowered window, a raise that stays below the earlier limit may answer `share_empty` for about 5 s. If a gate is missing, what it may owe stays withheld, as at a lowering.
An account takes 16 bytes more at each gate.

## A shadow limit still overspent

**Found by** a tester of the fix. A shadow of 1,000 counted 200 calls, was lowered to 200, and 12 s later was enforced. It ended at 242 to 330.
Nobody collected a shadow's debts, and a raise of a shadow was never held. Now a shadow that has been lowered in a window settles it as any limit does. That only moves units, so a shadow still refuses nothing.
`TestALoweringOfAShadowHoldsOnceItIsEnforced` and `TestARaiseOfAShadowToWhatWasSpentAllowsNoMoreOnceItIsEnforced` both failed before.

## The hold began again at every roster and edit

**Found by** the same tester. A raise from 0 to 900 allowed nothing for the 52 s of a rolling restart, and a ramp with a step every 3 s allowed nothing for 28 s. On real processes, both now allow calls after about 5 s.

The hold counted the steps of a lowering, which begin again at any news. A gate now also counts the steps for which a raise's units have lain unclaimed, withheld or in the reserve (`isUnclaimed` in `holder/debts.go`).
A debtor would have taken them, so after 4.5 s every debtor that is there has been paid. If no gate is missing, the next raise is then not held at all.

- A lowering, or having no such units, begins that count again. So does a debtor's request, but for 0.9 s.
- The count is not used for 4.5 s after a missing gate returns, after a snapshot, or after a roster that involves a deposit or an absent region or lacks this gate. Nor is it for 1.2 s after a gate has stopped, in which its successor asks for what it owed.
- While a gate is missing or leaving, the most that it may owe stays withheld, and the count does not open the reserve.

`TestARaiseAfterALoweringBeginsToBeSpentWhileADeployGoesOn` and `TestARampOfRaisesAfterALoweringIsHeldOnlyOnce` both failed before. `TestNoRampOfRaisesAfterALoweringPassesTheLimit` holds ramps of any pace to the bound.

## Gates that were out of touch let a raise overspend

**Found by** playing ramps amid cuts, pauses, deaf gates and restarts, to check that count. Without the count 7 of 3,400 histories passed the limit, and with it 8 did. There were two causes.

- A debtor that heard nothing of the log, but stayed in the roster, did not know of the raise and asked too seldom. A debtor with no lease now asks every 1.2 s.
- A gate that was cut off released its gains after 4.5 s, since no debtor could reach it, and spent them when it came back. A gate with no lease now goes on holding them. It can spend nothing meanwhile.

`TestNoRaiseAfterALoweringPassesTheLimitThoughGatesAreOutOfTouch` plays those eight histories. The cost is that debtors send more requests while the log is out, and may collect a debt that a raise has since cancelled. Those units are spent once the gate is back.

## What is left

**After a kill, a partial raise loses more than the dead gates' part.** With two of ten gates killed, 1,000 lowered to 0 and raised to 300 ended at 100, where it had ended at 240 before the fix.
Nobody knows what the dead gates had spent, so their part of the 700 that is still taken away stays withheld. To release it would let the overspend back in, so we left it.
`tollgate quota` counts those units as left. `TestAPartialRaiseAfterAKillMissesOnlyTheDeadGatesPart` shows the loss.

**A shadow can be in debt with no lowering,** since it counts calls without units. What its gates have not made up by trading is collected only once it is enforced, and the others can spend that much meanwhile.
Nor is a shadow's window [counted again](c26-lowered-after-a-finish.md) if it was open at `upgrade finish`. We found both by reading.
A tester then showed the first on real processes: shadows of 200 that were enforced just after a burst ended at 213 to 256, and at up to 206 if 6 s had passed. We have not tried a fix.
`TestAShadowThatIsEnforcedJustAfterABurstHolds` is expected to fail.

**Some debts are out of reach.** A debt that is with a dead or silent gate or in a deposit is still [Q1](q1-lowering.md) or [C32](c32-lowered-while-stopped.md): the part of a raise that is in the reserve is not kept for it.
And a gate that first loads the ledger in the half second after the raise does not know that there was one, so it could use the reserve before the debtors have drawn it. We found that by reading, and no history has shown it.

## A deploy whose stops overlapped held a raise

**Fixed in format 10.** In simulation, nothing of a raise to 900 was spent in 15 s. A gate that is leaving counts as missing, so [the fence](../superseded/fences.md) was never done with, and withheld units waited for steps that began again at each stop.

They are now released whenever the fence is open on a whole census (`hasOpenFence`), but for the most that missing gates owe. Every gate that is there has then stated that it owes nothing.
`TestARaiseAfterALoweringCanBeSpentThoughStopsOverlap`, in `internal/quota/safety`, failed first.
