# Q1: a lowered window ended far above its new limit

**Fixed, for dead gates too: see [lowerings hold](../superseded/lowerings-hold.md), which takes the other side of the trade-off below.** The rest of this page is from before that.

**Found by** our own runs of random histories. It was already known when the outside readers of bea300c reproduced it.

1,000 that was lowered to 100 after 20 calls ended at 227. A lowering took the fall in its opening from each gate. Gates that had spent or given away
more went into debt, and nobody set those debts against the other gates' units.

- **A debtor now collects** (`holder/debts.go`). It draws what it can from the reserve and asks every other gate for the rest, eight times in 4.5 s and then ever more seldom. It begins again when a roster changes.
- **A dead debtor collects nothing.** So at a lowering each gate withholds, in proportion, the units that it has from others (`grant/lowering.go`). What is left adds up to no more than the new limit.
  Withheld units pay debts first. The rest are released after 4.5 s, if no gate of the window is [missing](q3-p8-missing-gates.md).
- **Draws from the reserve shrink in proportion,** and each gate rounded its own down. So 20,000 lowered to 2,000 allowed 1,998. A gate that is left with a fraction now passes its draws to one gate, as it would on stopping.
  Our first version did so even in debt, and the adversary overspent at once.

These only move units or hold them back, so neither can pass the highest limit. We chose this over having every gate return its units to the log. That would refuse calls at every lowering, write a record
for each gate and tenant, and allow nothing after a deep lowering while a gate is dead.

`TestALoweredWindowEndsAtItsNewLimit` and `TestALoweringAllowsAtMostTheNewLimitMoreWhileDebtorsAreDead` show it. The adversary has a new move, `seesaw`.

**Costs.** There are two new kinds of message between gates. A debtor sends one to every gate in each round, and at most 50,000 in 0.3 s, so a plan that is lowered for very many
indebted tenants on very many gates can take longer than 5 s to hold. We did not measure that.

**A second reader found a case with no node lost, which is fixed.** A gate could hold the places of only one region. If it was given the deposits of two regions that had been stopped for over a minute, or stopped itself after one, a lowering
missed the others: 300 lowered to 30 ended at 90. Such places now go as seats (`ledger/places.go`). That costs a field in a hand-over, and 16 bytes an account.
`TestALoweringReachesThePartsOfRegionsThatWereStoppedForOverAMinute` shows it, and the adversary has the move `abandon`.
Seats at first named only a roster's first 50 gates and a window's first 88 newcomers, and places a region's first 28. The rest now go as bits after the message, of up to 512 bytes. The three tests of `large_test.go` show that.

**The bound for dead gates did not hold, and now does.** With several dead gates, deposits and repeated lowerings, 94 of 600 histories allowed more than the new limit more, and one allowed nearly three times as much.

- A gate scaled what it had received by the fall in the limit. But the giver's draws can shrink far faster than that. It now scales by the least factor of any opening, seat or draw (`ledger/shrink.go`).
- Withheld units became spendable when they were handed over, or when a debtor was paid too much. A message now says how many of its units are withheld.
- Units that were in a frame or a deposit during the lowering were never withheld. A message now carries its sender's limit.
- Every draw and change of weights began the 4.5 s again, so withheld units could stay so for good with no fault. Only an edit, a hand-over or a roster does now.

`TestNoLoweringAllowsMoreThanTheNewLimitMore` shows it. It costs three fields in messages.

**Withholding cost far more than the dead gate had held (C12), which is fixed.** On real processes, one kill in another region and a lowering to 480 ended a window at 215, since nothing was released while any gate was missing.
A gate now goes on withholding only the most that the missing gates can owe, and one gate gathers that if they are dead (`MostOwed`). `TestALoweringAfterAKillCostsNoMoreThanTheDeadGateWasDealt` shows it.
That most also counts the gates that stopped before the death, and all that the draws have shrunk by, since the dead gate may have held those.

**That still charged the dead gate with the draws of live ones, which is fixed.** On real processes a window of 480 ended at 329, where the dead gate had been dealt about 120.
While a gate is missing, the others now pass their shrunken draws to the gate that gathers, which leaves those out of what may be owed. That costs a message for each gate that has drawn.
`TestALoweringAfterAKillDoesNotChargeTheDeadGateWithOthersDraws` failed before. On real processes that window now ends at 375, which is 480 less the 105 that the dead gate was dealt. A tenant that called everywhere ended at 425.

**Why it holds.** Call a gate's opening, seats and draws its source. After a lowering the sources and the reserve add up to the new limit. Let s be the least factor by which any source shrank.
A gate may use at most its new source, less all that it gave away, plus s times what it received. What was received was given out of some gate's old source, and s times that is no more than the same gate's new source.
So each new source is counted once, whether its gate is alive or not, and what can still be spent is at most the new limit. Later the live debtors have collected, so only a missing gate can be in debt, and that much stays withheld. A second lowering starts from a state in which that is true.

**Still open, and no fix is possible: a lowering cannot count what a dead or silent gate spent.** Take two gates with 50 of 100 each. One dies, and the limit is lowered to 40. In one history it had spent nothing, and in the other 40,
in the moment before it died. No call waits on another node, so the survivors see the same in both, and allow the same number n. The second window then ends at 40 + n, so only n = 0 holds the new limit.
But in the first history n = 0 refuses a tenant that has spent nothing, because of a gate whose part of the new limit is only 20. So "never above the new limit" and "a crash costs only the dead gate's part of that limit" exclude each other.
We tried the first: while a gate was missing, a lowering withheld all of each gate's units, and released only those that the missing could not owe. The window above then held at 40.
But a limit of 1,000 that was lowered to 100 allowed an idle tenant nothing in 12 of 30 histories, and at most 66 calls in any. That is [W14](w14-lowering-after-a-loss.md) for every kill, and `TestALoweringAllowsAtMostTheNewLimitMoreWhileDebtorsAreDead` fails.
We keep to the second. `TestALoweringHoldsAfterAGateThatHadSpentItsPartWasKilled` shows it, as an expected failure.

A second reader checked `MostOwed` by reading, for debts that pass by hand-overs, deposits and gathered draws, and found no case that it misses.
Another checked `ownDraws`. `TestNoLoweringAllowsMoreThanTheNewLimitMore` fails if the asker claims all the draws. In 1,200 histories that mixed lowerings with every weather,
no window took over the new limit more, and none without a kill went above the new limit once its faults had been over for 6 s.
On real processes, `-faults partings -seed 1` lowered a limit to 2,730 while a region was cut off and its gates were stopped. From 5 s later that window allowed 12 calls more, the last 2.5 s after the heal, and ended at 2,758.
No other window of the 166 went above its limit so late.
