# TR1 and TC4: behind one HAProxy, a session that had just ended was allowed

Fixed.

**Found by** an outside test of the clients. The end got 204 at version 187, and the next call 200 at 186, from a gate that lagged.

**Cause.** The config noted only the versions of checks, and presented none with requests for sessions.

**Fix.** Both kinds of request now note and present the highest version.

**Test.** `TestHAProxyPresentsTheVersionThatEndedASession`.

**Cost.** Checks at a gate that lags wait or move on more often. We did not measure that.
