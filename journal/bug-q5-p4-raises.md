# Q5 and P4: a raise missed the parts of gates that had gone

**P4 is fixed, and Q5 is fixed for a raise above the window's highest limit.** Both need format 8.

**Q5.** Each gate derives its own part of a raise, and a killed gate derives nothing. So after every gate had been killed once, 100 raised to 1,000 allowed no call.
If any gate has gone since a window began, a raise now pins that window (`ledger/edits.go`). It is still dealt by the highest limit that a gate may have used for it, and the rest of the limit is in the reserve.
A plan's pin is kept in its slot, so it writes no row for each tenant. `TestARaiseCanBeSpentAfterGatesWereKilled` shows it, and the adversary's `seesaw` overspends if a pin is too low.

**P4.** A lowering shrinks a gate's draws from the reserve. A gate that stopped passed on the debt and not the draws, so putting the limit back gave nobody those.
A hand-over now carries the draws, and the seats in the reserve of a window's first 88 newcomers, which a lowering had missed too. `TestDrawsComeBackWhenALoweringIsUndoneAfterADeploy` shows it.

**Costs.** Accounts and slots have new fields. A pinned raise is usable after a draw, about 300 ms, where it was usable at once. So `TestAFrameThatArrivesTwiceCountsOnce` now draws its raise.
After an upgrade, no window is pinned that began before the format was raised or in the four minutes after.

**Still open: a raise that only undoes a lowering misses a killed gate's part.** The pin cannot be below the earlier limit, because the dead gate may not have heard of the lowering,
and may have spent its part of that limit. With a lower pin, 12 of 200 histories overspend. A fix needs each gate to tell the log that it has heard of a lowering, and what it had issued by then.
`TestARaiseThatUndoesALoweringCanBeSpentAfterGatesWereKilled` shows it, as an expected failure.

One recorded run also ended at 1,530 of 1,534, after a lowering and two raises during which whole regions stopped cleanly. That build did not yet hand over seats, and a seat of 1,200 has one unit.
`TestRaisesAfterALoweringCanBeSpentThoughRegionsStopCleanly` plays the same edits. It ends a few calls short if seats are not handed over, and at 1,534 as the code is.

A second reader tried pins across plans, lagging logs and a raise of the format, and found no overspend. `TestAFrameThatArrivesTwiceCountsOnce` still fails if a kept frame is admitted twice.
It no longer reaches the rule for other frames, so its old text is back as `TestAFrameThatArrivesTwiceCountsOnceInFormat7`.
