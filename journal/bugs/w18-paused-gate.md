# W18 and C22: a pause or a cut of one gate cost units of a long window

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed.** Format 8 left the three cases below. In format 9 an absentee is kept until its windows end, unless there is [proof of its death](../superseded/proof-of-death.md), and a share has room for a holding of each absent name.

**Found by** the verifier, as a second reader tried its new rules (W18), and by [the seventh audit](../audits/audit-7.md) (C22).

**How it showed.** A gate that was silent to its broker for 3 s counted as killed. What it had in hand stayed forfeited after it was back, and its tenants were told `limit_reached` with those units unspent.
A shadow limit missed its last calls too. And a later lowering excused the loss with those calls in it, so a limit of 840 allowed 841 with no node lost (C22).
[The verifier](verifier-which-429.md) called that a wrong answer, and was given an excuse for it.

**Cause.** The log recorded only the sum of a closing, so it had no use for the hand-over that the gate made on its return.

**Fix** (`long/absentee.go`, `broker/absentee.go`). The broker still closes the gate after 3 s. To wait longer would risk the region's whole share, if the gate were dead and the broker died too.
But the log now lists the gate as an absentee, and keeps its part of each loss as a holding. The gate, or the next of its name with its disk, says what it really spent. Each holding is then taken back and deleted, so a repeat does nothing.
While holdings could pay for a call, the answer is `share_empty`.

A lowering can excuse such a loss, and the broker then lends as if there were none. So in a window that has been lowered, a later crash of a gate with its broker counts the holdings as lent too (`Long.Exposure`).
Without that, the adversary passed a lowered limit.

**What cannot be helped.** A silent gate cannot be told from one whose machine is gone, and a tenant must be told at some time that its window is spent. So the log gives an absentee up after ten minutes,
as it does a missing gate, or once a neighbour finds its port closed. No units come back after that. The verifier excuses only those two cases.
Against a thief, a share keeps at most 32 holdings. So if more of a region's gates than that are absent at once with units of one window, the others' are lost.

Those three cases are open, and `TestASilenceOfAnyLengthOrOfManyGatesCostsNoUnit` is expected to fail for each. A gate that is silent for ten minutes looks just like one that never returns, and a closed port looks the same after a stop as after a kill.
So the log must either lose their units, or allow calls after `limit_reached`, or say `share_empty` until the window ends, which can be a month. For the same reason, no rule can both wait out a pause of over 20 s and tell a spent tenant so within 20 s of a kill that nobody sees.
`TestASpentTenantIsToldSoWithin20SecondsOfAKillThatNobodySees` is expected to fail for that.
Any bound on holdings has a last gate, and each holding can be in the row of every account.

**Tests.** `TestAPauseCostsNoUnitOnceItIsOver`, `TestAShadowLimitCountsTheCallsOfAGateThatWasPaused`, `TestALoweringCountsWhatAGateSpentJustBeforeAPause` and the adversary `TestNoHistoryOfPausesAndCutsLosesAUnit` fail without the fix.
`TestNoHistoryOfAbsenteesAndLossesOverspends` and `TestUnitsThatALoweringExcusedAreNotGivenBackOutOfALaterLoss` hold the bound. The row `gate-pauses` of `spendable` now wants every unit.

**Cost.** New fields in a region's row, a share's row and a closing. A return writes one more row for each window that the gate had units of. Closing a gate that may be alive writes a row for each long shadow limit.
After a kill that no neighbour sees, a tenant that has spent the rest gets `share_empty` for ten minutes, or until a gate of that name starts.

**A second reader found three faults, which are fixed.** Each has a test that failed first.

- A return could pass a lowered limit. [A record of doubt](w14-lowering-after-a-loss.md) remembers what the region had lost by then, so as to count later losses in full. A holding that was taken back hid as many of those,
  and a limit of 500 allowed over 500 more. It now comes off that record too. `TestAnAbsenteesReturnDoesNotHideWhatASurvivorLostUnderALoweredLimit` shows it, and `TestNoHistoryOfReturnsAmidDoubtsOverspends` is a new adversary.
- `RateLimit` left the holdings out, so it was too low during a pause (`TestRateLimitCountsWhatAPausedGateMayGiveBack`). After a kill it can now be too high by as much, until the window's next row in the log.
- A spent tenant got `share_empty` for holdings that a lowering had excused, and whose return could give it nothing (`TestATenantDoesNotWaitForAnAbsenteeThatHasNothingToGiveBack`).

`TestAnAbsenteesUnitsAreNotSpreadWithALaterLoss` now holds the rule that `spreadLoss` leaves holdings where they are. Without it, a limit of 500 allowed 509.
On real processes, five daily limits that were in use through an upgrade from format 7, a way back, edits and then a pause each allowed exactly their limit.

**A third reader** found no overspend in what `takeBack` takes off a record of doubt, by reading or in 3,200 new histories. A holding that is newer than the record comes off it too, which can only leave more of a loss unspread.

**Still open:** if a gate is silent as its keeper dies, and stays away, its region's share is lost. No fix is known.
`TestARegionKeepsItsShareThoughAGateIsSilentAsItsKeeperDies`, in `internal/quota/broker`, is expected to fail. Its control passes.
