# `limit_reached` is said and taken back amid edits and clean stops

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** the simulation of short windows.

**How it shows.** In history 4430811 it was said at 149 of 156, and a call was allowed half a second later. That is one of 3,000 histories with lost frames and late seals. Histories 4430013 and 4610894 showed it at 0.2.0, and now pass. So does 4430811, which does not show that its cause is gone.

**The cause.** Not traced in this history. In the earlier ones, units were [withheld after a lowering](../audits/shadows-and-starts.md#withholding-at-a-short-limits-lowering).

**The fix.** None is known.

**The test.** `TestLimitReachedIsFinalAfterEditsAmidStops`, in `internal/quota/safety`, plays that history, and is marked as a known failure.
