# TQ6: idle sockets slow an Express app

**Open.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** With 15,000 idle WebSockets, plain calls had a p90 of 340 to 373 ms. With 0.2.0's client it was 5 ms.

**Cause.** By reading, the middleware checks every open call again and again.

**Fix and test.** None yet.
