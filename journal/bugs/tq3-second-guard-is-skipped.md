# TQ3: a second guard of a WebSocket was skipped

**Fixed, and never released.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** If the first guard's `describe` changed the URI or the key, the second guard's refusal became 101.

**Cause.** It came with the fix that charges the older recipe's upgrades once.

**Fix.** The finder's script passes since [the guards were reworked](cl9-websockets-pass-express.md).
