# Q5 and P4: a raise missed the parts of gates that had gone

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**P4 is fixed, and Q5 is fixed for a raise above the window's highest limit.** Both need format 8.

**Found by** the outside readers of bea300c. That a raise misses the part of a killed gate (Q5) was already known, from our own runs of `spendable`.

**Q5.** Each gate derives its own part of a raise, and a killed gate derives nothing. So after every gate had been killed once, 100 raised to 1,000 allowed no call.
If any gate has gone since a window began, a raise now pins that window (`account/edits.go`). It is still dealt by the highest limit that a gate may have used for it, and the rest of the limit is in the reserve.
A plan's pin is kept in its slot, so it writes no row for each tenant. `TestARaiseCanBeSpentAfterGatesWereKilled` shows it, and the adversary's `seesaw` overspends if a pin is too low.

**P4.** A lowering shrinks a gate's draws from the reserve. A gate that stopped passed on the debt and not the draws, so putting the limit back gave nobody those.
A hand-over now carries the draws, and the newcomers' seats in the reserve, which a lowering had missed too. `TestDrawsComeBackWhenALoweringIsUndoneAfterADeploy` shows it.

**Costs.** Accounts and slots have new fields. A pinned raise is usable after a draw, about 300 ms, where it was usable at once. So `TestAFrameThatArrivesTwiceCountsOnce` now draws its raise.
After an upgrade, no window is pinned that began before the format was raised or in the four minutes after.

**Still open: a raise that only undoes a lowering misses a killed gate's part.** The pin cannot be below the earlier limit, because the dead gate may not have heard of the lowering,
and may have spent its part of that limit. We made three attempts.

1. Pin at the lowered limit. Then 12 of 200 histories overspend.
2. Do so only if every gate stayed in the roster for 5 s after the lowering, and so has heard of it. That passes the test below, and the adversary found nothing. But a gate that has heard may be in debt, and a story allowed 140 of 100.
   It is now `TestARaiseDoesNotDealAgainWhatAKilledDebtorHadSpent`.

The log is the same in that story and in the bug's. So a fix needs every gate to tell the log, after each lowering, in which accounts it is in debt.
Another reader repeated the first attempt (13 of 200 histories, and 140 of 100 in the story), and tried the best case of that fix: the test itself told the log when no gate was in debt, and the log then forgot the earlier limit.
That passes the test below, and 5,000 histories overspent nothing. But it helps only if no gate had gone earlier in the window, the tenant had spent less than the lowered limit, and the kill comes after every gate's word is in the log.
Real gates would have to send that word for each account of a plan, and one that is late or wrong breaks the bound. The tenant loses no more than the kill would have cost it with no lowering.

**The third attempt built that word,** in virtual time and for a tenant's own limits only. A gate that was out of debt told the log so, naming the edit. A raise was pinned at the lowered limit if every gate of the window had done that.
It passed the test below, with 95 of 100, and none of 1,000 histories of lowerings, kills and raises overspent. But it allowed only 50 if the kill came before the lowering, and 55 if the tenant had spent 20 before it was lowered to 10.
It also needs a new message and a new field in each account's row, and writes that row for each gate after each lowering. We did not keep a change of format that leaves those cases open.
To hand the dead gate's part to its successor would be no fix, since it may only be cut off (`TestARaiseDoesNotDealAgainThePartOfAGateThatWasOnlyCutOff`).

`TestARaiseThatUndoesALoweringCanBeSpentAfterGatesWereKilled` shows the bug, as an expected failure.

One recorded run also ended at 1,530 of 1,534, after a lowering and two raises during which whole regions stopped cleanly. That build did not yet hand over seats, and a seat of 1,200 has one unit.
`TestRaisesAfterALoweringCanBeSpentThoughRegionsStopCleanly` plays the same edits. It ends a few calls short if seats are not handed over, and at 1,534 as the code is.
**That symptom (C2) had a second cause, which is fixed too.** A gate that stopped in debt passed the debt on, and kept it as well. Units that it had asked for then paid it a second time, so 480 ended at 414.
`TestEditsAndCleanStopsCostNoUnit` showed it in 5 of 2,400 histories, the first being seed 21.

A second reader tried pins across plans, lagging logs and a raise of the format, and found no overspend. `TestAFrameThatArrivesTwiceCountsOnce` still fails if a kept frame is admitted twice.
It no longer reaches the rule for other frames, so its old text is back as `TestAFrameThatArrivesTwiceCountsOnceInFormat7`.
