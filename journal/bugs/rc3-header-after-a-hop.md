# RC3: `RateLimit` goes up for a client that stays with one gate

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed for windows beside a limit with `per`.** The figure can still be too high just after a gate restarts, or at a front whose gate stops.

**Found by** an outside check of a record of clients' calls, on real processes.

**How it showed.** Its tenant also has a limit with `per` on one path. The client was told that 969 remain, when 939 did. The figure was right again within 2 s.

**The cause.** The header comes from whichever gate was charged, and that gate has not heard of the other's calls.

**The fix.** The gate that answers counts what others have paid for its calls. It takes at least that much as spent elsewhere, and gives the lower of its own figure and the receipt's.

**The test.** `TestRateLimitIsExactAtOneGateThoughACallHops`, in `internal/gate`, failed first.

**The cost.** Such a receipt takes the lock of each of its ordinary limits.

**The test of what is open.** `TestTheFirstRateLimitAfterARestartIsExact`, in `internal/quota/safety`, is expected to fail: 998 are said to remain, when 848 do.

[UD7](ud7-header-rises-at-a-front.md) is the same fault at a front whose gate only pauses.
