# TQ2: a WebSocket passes a forbid if a mounted guard describes its path

**Fixed.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** A middleware was mounted under a path, and its `describe` read `path` or `url`. A socket passed a forbid that a plain call did not.

**Cause.** The guard of upgrades set `baseUrl`, but left the mount on `url` and set no `originalUrl`.

**Fix.** Each guard gets all three as Express sets them. The listeners get the request's URL as it came.

**Test.** "each guard decides an upgrade as it does a plain call".
