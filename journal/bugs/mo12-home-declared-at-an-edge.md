# MO12: a home that is declared just before a long window misses it

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A home is declared 5 s before the window begins. Twenty seconds into it, 20 of a first burst of 80 passed there.

**The cause.** `nextDeal` skips a window that begins within `NearEdge`, and `Broker.claimHome` claims only for the window that is ending.

**The fix.** A broker that sees the next window dealt to the wrong home sweeps again as that window begins.

**The test.** `TestAHomeThatIsDeclaredJustBeforeAWindowHasItsBurst`, in `internal/quota/broker`, failed first.
