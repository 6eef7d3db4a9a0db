# T14: the clients did not take a session past a gate that lacked it

**Fixed.**

**Found by** a tester of the clients, on real processes.

**How it showed.** A client's first gate had just been cut off, and still had its lease. A session that was made elsewhere after the cut got 503 `session_ahead` from both middlewares, in three cuts of three. Their second gate would have allowed the call.

**The cause.** Both clients took that answer to a check for final.

**The fix.** Such a call goes on to the next gate, as it does through the proxies. The first gate is not avoided for other calls, since anybody can forge a token that is ahead.
`TestASessionThatOneGateLacksIsTakenToTheNext` and "a session that one gate lacks is taken to the next" failed before.

A second tester found the same for a caller's `Tollgate-Min-Version`, which got `version_ahead`. That call now goes on too.

**The cost.** A call with a forged session or version token waits at each gate in turn before it is refused.
