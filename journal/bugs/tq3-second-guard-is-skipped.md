# TQ3: a second guard of a WebSocket was skipped

**Fixed, and never released.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** If the first guard's `describe` changed the URI or the key, the second guard's refusal became 101.

**Cause.** To charge the older recipe's upgrades once, a guard took the call as it was sent for decided, though only the described one had been.
[The rework of the guards](cl9-websockets-pass-express.md) hid this from the finder's script, whose app has that recipe. Two guards in `use` still showed it.

**Fix.** A guard is skipped only for the very call that its gates have allowed. To skip it when the first had only added facts would pass a permit that needs such a fact.

**Test.** "each guard decides an upgrade as it does a plain call".

**Cost.** A socket that two guards describe differently is charged twice, as a plain call is.
