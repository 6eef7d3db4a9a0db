# TQ2: a WebSocket passes a forbid if a mounted guard describes its path

**Open.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** A middleware was mounted under a path, and its `describe` read `path` or `url`. A socket passed a forbid that a plain call did not.

**Cause.** By reading, the guard of upgrades does not give `describe` the path that Express gives a mounted handler.

**Fix and test.** None yet.
