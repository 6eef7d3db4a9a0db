# Q1: a lowered window ended far above its new limit

**Fixed, in format 8.** 1,000 that was lowered to 100 after 20 calls ended at 227. A lowering took the fall in its opening from each gate. Gates that had spent or given away
more went into debt, and nobody set those debts against the other gates' units.

- **A debtor now collects** (`holder/debts.go`). It draws what it can from the reserve and asks every other gate for the rest, eight times in 4.5 s and then ever more seldom. It begins again when a roster changes.
- **A dead debtor collects nothing.** So at a lowering each gate withholds, in proportion, the units that it has from others (`grant/lowering.go`). What is left adds up to no more than the new limit.
  Withheld units pay debts first. The rest are released after 4.5 s, if no gate of the window is [missing](bug-q3-p8-missing-gates.md).
- **Draws from the reserve shrink in proportion,** and each gate rounded its own down. So 20,000 lowered to 2,000 allowed 1,998. A gate that is left with a fraction now passes its draws to one gate, as it would on stopping.
  Our first version did so even in debt, and the adversary overspent at once.

These only move units or hold them back, so neither can pass the highest limit. We chose this over having every gate return its units to the log. That would refuse calls at every lowering, write a record
for each gate and tenant, and allow nothing after a deep lowering while a gate is dead.

`TestALoweredWindowEndsAtItsNewLimit` and `TestALoweringAllowsAtMostTheNewLimitMoreWhileDebtorsAreDead` show it. The adversary has a new move, `seesaw`.

**Costs.** There are two new kinds of message between gates. A debtor sends one to every gate in each round, and at most 50,000 in 0.3 s, so a plan that is lowered for very many
indebted tenants on very many gates can take longer than 5 s to hold. We did not measure that. With a dead gate, the withheld units stay withheld until the window ends, even if it had no debt.

**A second reader found a case with no node lost, which is fixed.** A gate could hold the places of only one region. If it was given the deposits of two regions that had been stopped for over a minute, or stopped itself after one, a lowering
missed the others: 300 lowered to 30 ended at 90. Such places now go as a third word of seats, which names the roster's first 50 gates (`ledger/places.go`). That costs a field in a hand-over, and 16 bytes an account.
`TestALoweringReachesThePartsOfRegionsThatWereStoppedForOverAMinute` shows it, and the adversary has the move `abandon`.

**Still open: a lowering cannot count what a dead or silent gate spent.** So the window may take up to the new limit more. The only safe guess is that the gate spent all that it had, and then a deep lowering would allow nothing,
though that gate had most likely spent little. `TestALoweringHoldsAfterAGateThatHadSpentItsPartWasKilled` shows it, as an expected failure.
