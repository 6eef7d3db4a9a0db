# EV17: the first call after a raise of a long limit is refused

**Open again with [banks](../decisions/banks.md).** A bank draws on a raise as soon as it sees it (`drawOnRaise`), which takes one more commit, and no call waits for that. In three runs, 1, 4 and 10 of 10 calls that followed the command at once were refused. The rest of this page is of the earlier design, whose code is last at e73d2632.

**Fixed where the log is near, and from format 10 wherever the log knows that the region runs low.**

**Found by** an outside test of everyday use, on real processes.

**How it showed.** With its two lines pasted together, the tutorial's call after the raise got `share_empty` in 4 to 7 of 10 tries, on two busy cores.

**The cause.** The gate has the new limit before its units: [a region lends a raise](../superseded/lending-a-raise.md) only once the log has its word.

**The fix.** The broker has that call wait for the log, for up to 70 ms.

A call waits 100 ms at most, so that did not help where a commit takes longer. The entry that raises the limit now also lifts the cap of each region that runs low (`long.Writer.liftCaps`), as its broker would have asked a moment later.
It passes over a region that is silent or misses a gate. The bound is untouched, since a cap only says what a crash forfeits.

**The cost.** A region that ran low, and lost power up to 3 s before the raise, forfeits its part of it. A raise writes up to 2,048 more rows.

**What is left.** With a far log, the call still gets `share_empty`, and its retry passes, in two cases. The tenant ran out seconds ago, and its region never asked for units, as in a cluster of one region. Or the entry has looked at 2,048 shares already, as in a large plan.
To lift every cap would let a dead region forfeit its part of every raise.

**The tests.** `TestTheFirstCallAfterARaisePassesInEveryRegion`, in `internal/quota/broker`. `TestTheFirstCallAfterARaisePasses` has one region, and is expected to fail with a far log.
