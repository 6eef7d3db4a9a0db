# A reopened window closes again when the next is reopened

**Fixed in format 10.**

**Found by** the judge of the broker's simulation, which excused it.

**How it showed.** A restore just before an edge closes two windows. Reopening the second closes the first again, so a gate that is still in it says `limit_reached`. We have seen this only in simulation.

**The cause.** The log keeps one reopening for each account.

**The fix.** The log keeps one for each of an account's two windows, and the judge excuses this only in histories with an older format.

**The test.** `TestAReopenedWindowStaysOpenWhenTheNextIsReopened`, in `internal/quota/broker`, failed first.
