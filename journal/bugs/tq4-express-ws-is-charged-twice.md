# TQ4: a socket of express-ws is charged twice

**Fixed.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** Each socket cost two calls, and a `describe` that read `originalUrl` gave sockets 500.

**Cause.** express-ws adds `/.websocket` to an upgrade's path and runs it through the app, so the middleware took it for another call. And the guard of upgrades [set no `originalUrl`](tq2-mounted-guard-sees-another-path.md).

**Fix.** On that second run the middleware puts back the `originalUrl` that was decided.

**Test.** "a socket that is then run through the app, as by express-ws, is charged once".

**What is left.** A `describe` that gives another call on the second run, as one does that copies `url`, is [asked about both](tq3-second-guard-is-skipped.md). With `webSockets: false` only the second run is left, as in 0.2.0.
