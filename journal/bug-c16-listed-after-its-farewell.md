# C16: a lowered window ends short after a clean stop during a cut

**Open.** We found it too late to attack a fix. A test shows a cause that fits the record, but the record cannot prove that it was the cause there.

**How it showed.** In run 34 of [the sixth audit](audit-6.md), regions were cut off in turn while their gates stopped cleanly. No gate was killed. A window that was lowered from 1,200 to 600 said `limit_reached` at 506.
Four more windows did the same, at 611 of 720, 337 of 348, 50 of 56 and 102 of 116. All five were of limits that the run both lowers and raises. The first was later raised to 1,444 and allowed exactly that, so its units were held back, and not lost.

**The cause, as far as we can tell.** A lowering [withholds](bug-q1-lowering.md) what a missing gate may owe, and does so for good if that gate is dead. A gate that stopped cleanly can be taken for such a one.

1. A keeper that is cut off proposes a list of the gates that it hears, as the first of them begins to stop. It never gives that proposal up (`submit` in `keeper/quota.go`).
2. The cut heals. The stopped gate's successor sends its deposits through another region's keeper, and the ledger says the gate's farewell. That deletes its row among the missing, and leaves no mark in the roster (`farewell` in `ledger/missing.go`).
3. The old list reaches the log, which lists the stopped gate again. The keeper's next list drops it, and `missingAmong` records it as missing, with no farewell to come.
4. Its port is closed, so it is found dead. Every window that is open then withholds its part of any lowering, and is called spent without those units.

The limit holds. A raise to the earlier limit frees the units, and later windows are whole.

**What the record shows, and what it does not.** After each of the first three heals, the new gates followed another region's keeper for over a second. Two tenants were first told `limit_reached` within half a second of each other, which points to the roster and not to one account.
The record has no entries of the log, so we did not see the old list arrive, or which came first. In virtual time, 250 histories with the run's first three cuts and its lowering all ended at 600. Those have one keeper, whose list is never late, as do the other tests of `quota/safety`.

**Test.** `TestALoweringCostsNoUnitThoughAKeepersOldListNamesAGateThatStoppedCleanly` puts the old list in the log by hand, and is an expected failure. It ends at 450 of 600, and at exactly 1,444 after a raise.
`TestALoweringCostsNoUnitAfterACleanStopDuringACut` is the same story without that list, and passes.

**A design for the fix.** The ledger already remembers that all of a gate's deposits are in: its row in `depositors` has `Last` set, and `Through` has reached it. That row lasts for as long as any roster knows the gate.
In format 8, `heardGates` in `ledger/membership.go` should pass over such a gate. It has closed and can never serve again, so leaving it out cannot overspend. That also keeps a dead gate from being dealt a part of new windows.
With that one condition both tests pass. We ran nothing else with it, and have not kept it.
A farewell that came as a command, with no receipts, should leave the same mark. Then let the adversary and the weather deliver lists late, from several keepers, and run `-faults partings -seed 1` again.
It would not be enough for a keeper to give up an old list, since the entry may already be with the leader.
