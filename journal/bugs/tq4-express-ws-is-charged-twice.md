# TQ4: a socket of express-ws is charged twice

**Open.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** Each socket cost two calls, and a `describe` that read `originalUrl` gave sockets 500.

**Cause.** By reading, express-ws runs the middleware on an upgrade that its guard has decided.

**Fix and test.** None yet. Since [the guards were reworked](cl9-websockets-pass-express.md), the finder's script gives no verdict.
