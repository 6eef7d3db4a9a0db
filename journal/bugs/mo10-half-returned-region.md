# MO10: a spent tenant is told to retry after one gate of a retired region returns

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A region is cut off and retired, and one of its two gates is shut down. The cut heals, and the other hands over and exits. A spent tenant then gets `share_empty` for the rest of the month.

**The cause.** The returning gate votes itself the broker, so `isAbandoned` turns false. It exits with the other spender still in doubt, and no broker is left to close that.

**The suggested fix, untried.** Go by the region's state and not by its broker's name, or abandon a retired region again when its broker falls silent.

**The test.** `TestAWindowIsCalledSpentThoughOnlyOneGateOfARetiredRegionReturns`, in `internal/quota/broker`, is expected to fail. Its control passes.
