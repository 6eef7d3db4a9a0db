# MO7: a call that a loss has put out of reach takes every unit

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A killed gate has forfeited 1,910 of 100,000, and a client retries a call that costs one more than is left. It is never told `limit_reached`, and 0 of 20 calls of 1 passed in another region.

**The cause.** `grant.book.mostOf` leaves losses out, so the gate takes the call to fit. Its region then gathers every unit for it, as in [MO1](mo1-large-calls-lock-a-month.md).

**The fix.** The broker answers that such a call is too dear, and gathers nothing for it. The gate says `limit_reached` if its own record agrees, and believes that for 100 ms or until the window's next row.
`mostOf` still leaves losses out, since a gate may already count a dead one's calls as spent elsewhere.

**The test.** `TestACallThatALossHasPutOutOfReachTakesNothingFromOthers`.

**The cost.** Each retry of such a call asks the broker.
