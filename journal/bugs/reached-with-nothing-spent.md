# `limit_reached` is said with nothing spent, after a smaller loss

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed in format 10, where the window never had the higher limit.** The rest is [a lowering after a death](lowered-after-a-death.md).

**Found by** the broker's adversary, in history 7750161, and then in 4 of 12,000 fresh histories.

**How it showed.** Gates and keepers die amid quick edits, near a window's edge. A gate later says `limit_reached` with 0 of 100 units spent, where the judge accepts a loss of only 62.

**Cause.** In the three that we read, a region loses power, and its loss is counted under a higher limit. Where it had not settled the lowering, it may truly have spent that much, so no fix keeps the bound.
But in history 8900738 the window never had the higher limit. The region had left a lowering of the month before unsettled, and the tenant left its plan 4 s before the edge. An account had one ceiling for both of its windows in use, so the new month took over the old one's.

**Fix.** A lowering within 5 s of an edge records the later window's ceiling apart, if that is lower (`noteLowering`).

**Tests.** `TestAnUnspentWindowIsNotReachedAfterASmallerLoss`, in `internal/quota/broker`, plays that history, and failed first. `TestAWindowHasTheCeilingOfItsOwnLimits`, in `internal/quota/long`, has the cases on each side of an edge.

**Cost.** Three more numbers in the row of such a lowering.

**The test of what is open.** `TestALossShrinksWithALoweredLimit` and `TestALossAmidQuickEditsTakesNoMoreThanWasLost`, in `internal/quota/broker`, show the lowering after a death, and are expected to fail.
