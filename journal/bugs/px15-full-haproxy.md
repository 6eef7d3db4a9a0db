# PX15: a full HAProxy cannot reach its gates

**Fixed.**

**Found by** an outside test of the connectors.

**How it showed.** With 210 clients at a `maxconn` of 200, a request for a session on an open connection gets 502 after 10 s. The gate is healthy. With affinity, plain calls stall too.

**Cause.** `ask_gate`, in tollgate.lua, dials `abns@tollgate`, which counts against the same `maxconn`.

**Fix.** Clients may have two fifths of the global `maxconn`, whatever that is, and any more are turned away as they connect. The rest is for the inner listeners.
One client in HTTP/2 could still use up the sockets with 60 calls at a `maxconn` of 20. So a stick table counts the calls in progress, and one past the same two fifths gets 503, before it is charged.
Counting the backends' connections failed, since a burst has taken its sockets for checks before it reaches a backend.

**Test.** `TestAFullHAProxyStillReachesItsGates` and `TestCallsInHTTP2CannotFillHAProxy`.

**Cost.** Those clients no longer queue. Open gRPC streams count among the calls.
