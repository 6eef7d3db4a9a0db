# PX15: a full HAProxy cannot reach its gates

Open.

**Found by** an outside test of the connectors.

**How it shows.** With 210 clients at a `maxconn` of 200, a request for a session on an open connection gets 502 after 10 s. The gate is healthy. With affinity, plain calls stall too.

**Cause.** `ask_gate`, in tollgate.lua, dials `abns@tollgate`, which counts against the same `maxconn`.

**Suggested fix, untried.** Give `frontend public` a `maxconn` of under half the global one.

**Test.** `TestAFullHAProxyStillReachesItsGates`, expected to fail. It sets the global `maxconn` to 20, so it must scale any number that the fix adds.
