# C16: a lowered window ends short after a clean stop during a cut

**Fixed, in format 8.** No roster lists a gate again once it has said that it has stopped. That cause fits the record, but the record cannot prove that it was the cause there.

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** In run 34 of [the sixth audit](../audits/audit-6.md), regions were cut off in turn while their gates stopped cleanly. No gate was killed. A window that was lowered from 1,200 to 600 said `limit_reached` at 506.
Four more windows did the same, at 611 of 720, 337 of 348, 50 of 56 and 102 of 116. All five were of limits that the run both lowers and raises. The first was later raised to 1,444 and allowed exactly that, so its units were held back, and not lost.

**The cause, as far as we can tell.** A lowering [withholds](q1-lowering.md) what a missing gate may owe, and does so for good if that gate is dead. A gate that stopped cleanly can be taken for such a one.

1. A keeper that is cut off proposes a list of the gates that it hears, as the first of them begins to stop. It never gives that proposal up (`submit` in `keeper/quota.go`).
2. The cut heals. The stopped gate's successor sends its deposits through another region's keeper, and the ledger says the gate's farewell. That deletes its row among the missing, and leaves no mark in the roster (`farewell` in `ledger/missing.go`).
3. The old list reaches the log, which lists the stopped gate again. The keeper's next list drops it, and `missingAmong` records it as missing, with no farewell to come.
4. Its port is closed, so it is found dead. Every window that is open then withholds its part of any lowering, and is called spent without those units.

The limit holds. A raise to the earlier limit frees the units, and later windows are whole.

**What the record shows, and what it does not.** After each of the first three heals, the new gates followed another region's keeper for over a second. Two tenants were first told `limit_reached` within half a second of each other, which points to the roster and not to one account.
The record has no entries of the log, so we did not see the old list arrive, or which came first. In virtual time, 250 histories with the run's first three cuts and its lowering all ended at 600. Those had one keeper, whose list was never late.

**The fix.** A gate's receipts, or its farewell, leave a mark in its row of `depositors`, and `heardGates` passes over a gate that has one. The mark lasts for an hour, and for as long as any roster lists the gate.
It names the gate, so that a stolen key cannot bar another's incarnation. It would not be enough for a keeper to give up an old list, since the entry may already be with the leader.

A list can also come between a gate's hand-over and its receipts. The weather found that in 4 of 1,200 histories: the gate became the first of its region to return, and took that region's part of a window with it.
So every gate that stops now renounces the windows that it could not open, and those that were dealt after it had left the roster. That word goes with its receipts.
The ledger passes it to an heir only if a roster that the gate had not heard of lists it, so an ordinary stop costs nothing more.

A gate that had made a deposit in an earlier epoch was taken for killed too, since the ledger waited for serials that it had forgotten. A gate now counts them from one in each epoch.

**Tests.** These failed before: `TestALoweringCostsNoUnitThoughAKeepersOldListNamesAGateThatStoppedCleanly`, `TestKeepersOldListsCostNoUnit`, the cases with lists in `TestNoUnitIsLostToASnapshotAnOldListOrAStop`,
`TestAGateThatMadeADepositInAnEarlierEpochIsNotTakenForKilled` and the keeper's `TestAGateThatSaidItStoppedIsNotListedByALaterWord`.
The adversary has the new moves `haunt`, `blink` and `skip`, the last of which makes versions jump to 16 digits. They found no overspend.
On real processes, `-faults partings -seed 1` then said `limit_reached` only of windows that were spent.

**Costs.** A field in each row of `depositors` and two in a deposit. Such a row is kept for at least an hour, and the receipts are about 40 bytes longer.

A second reader stopped a region's only gate 1,795 times in nine minutes of virtual time. The ledger then had 2,334 rows, and the window still allowed exactly its limit.
Receipts for 9,000 made-up incarnations, as from a stolen key, left at most 4,096 marks. They kept no other gate out of the roster, not even one whose incarnation they had named before it started.
