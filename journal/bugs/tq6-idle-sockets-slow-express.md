# TQ6: idle sockets slow an Express app

**The stalls are fixed. The cost in CPU is open.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** With 15,000 idle WebSockets, plain calls had a p90 of 340 to 373 ms. With 0.2.0's client it was 5 ms.

**Cause.** Twice a second the middleware encoded and sent every open call's credential, all in one step.

**Fix.** Calls are verified in rounds of 250, which are spread over the half second, and a credential is encoded once.
In one run of the same case on three shared cores, the p90 was 16 ms and the slowest call 36 ms, against 7 and 13 ms with 0.2.0's client.

**What is left.** The work itself, in both middlewares. In that run Node took 0.54 cores and the gate 0.61, against 0.05 and 0.02 for a client that never ends a revoked socket.
To skip a credential while the policy's version stands, a client must know when it expires, and no answer of a gate says so. We did not try that.

**Tests.** "many open calls are not all verified at one moment". `TestAnIdleCallIsNotVerifiedWhileNothingChanges` is expected to fail.
