# A reopened window closes again when the next is reopened

**Open.**

**Found by** the judge of the broker's simulation, which excuses it.

**How it shows.** A restore just before an edge closes two windows. Reopening the second closes the first again, so a gate that is still in it says `limit_reached`. We have seen this only in simulation.

**The cause.** The log keeps one reopening for each account.

**The suggested fix, untried.** Keep one for each of an account's two windows. [TO3](to3-reopening-misses-the-next-window.md) needs that too.

**The test.** `TestAReopenedWindowStaysOpenWhenTheNextIsReopened`, in `internal/quota/broker`, is expected to fail. Its control passes.
