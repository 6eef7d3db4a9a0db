# MO7: a call that a loss has put out of reach takes every unit

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A killed gate has forfeited 1,910 of 100,000, and a client retries a call that costs one more than is left. It is never told `limit_reached`, and 0 of 20 calls of 1 passed in another region.

**The cause.** `grant.book.mostOf` leaves losses out, so the gate takes the call to fit. Its region then gathers every unit for it, as in [MO1](mo1-large-calls-lock-a-month.md).

**The suggested fix, untried.** Refuse a call that costs more than the limit less what is spent and lost. Keep no units for a call that all reachable units cannot pay.

**The test.** `TestACallThatALossHasPutOutOfReachTakesNothingFromOthers`, in `internal/quota/broker`, is expected to fail. Its control passes.
