# PX15: a full HAProxy cannot reach its gates

Fixed for clients in HTTP/1.1.

**Found by** an outside test of the connectors.

**How it showed.** With 210 clients at a `maxconn` of 200, a request for a session on an open connection gets 502 after 10 s. The gate is healthy. With affinity, plain calls stall too.

**Cause.** `ask_gate`, in tollgate.lua, dials `abns@tollgate`, which counts against the same `maxconn`.

**Fix.** Clients may have two fifths of the global `maxconn`, whatever that is, and any more are turned away as they connect. The rest is for the inner listeners.

**Test.** `TestAFullHAProxyStillReachesItsGates`.

**Cost.** Those clients no longer queue. A client in HTTP/2 takes an inner connection for each call in progress, so many of those can still fill HAProxy.
