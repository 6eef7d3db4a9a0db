# MO10: a spent tenant is told to retry after one gate of a retired region returns

**Fixed in format 10.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A region is cut off and retired, and one of its two gates is shut down. The cut heals, and the other hands over and exits. A spent tenant then gets `share_empty` for the rest of the month.

**The cause.** The returning gate votes itself the broker, so `isAbandoned` turns false. It exits with the other spender still in doubt, and no broker is left to close that.

**The fix.** At every entry, the ledger abandons a retired region that has open spenders and a silent broker (`abandonAgain`).

**The test.** `TestAWindowIsCalledSpentThoughOnlyOneGateOfARetiredRegionReturns`, in `internal/quota/broker`, failed first.
