# A dead region's loss counts in full against a lowered limit

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/limits.md#lowering-a-limit-during-a-fault) states.

**Open.**

**Found by** our design of lowerings, and the broker's simulation.

**How it shows.** A region loses power with 200 of an unused 1,000, and the limit is lowered to 200. The tenant gets nothing. With the lowering first, it gets 160. In history 1202196, with quick edits and deaths, a tenant got nothing of 1,000 where the judge excuses 507; we have not traced that one.

**The cause.** Nobody can show that the lost units were unspent, so [a lowering holds](../superseded/lowerings-hold.md) only if they count in full.

**The fix.** None is known that keeps the bound.

**The test.** `TestALossShrinksWithALoweredLimit`, in `internal/quota/broker`, is expected to fail. Its control passes. `TestALossAmidQuickEditsTakesNoMoreThanWasLost`, in `internal/quota/broker`, plays that history, and is marked as a known failure.
