# PX12: behind HAProxy, a cancelled gRPC stream looks whole

Avoided: the config refuses gRPC.

**Found by** an outside test of the connectors.

**How it showed.** 20 of 20 streams that the client cancelled halfway ended with `io.EOF` at the API, so half an import looks whole. nginx, Caddy and Traefik were right.

**Cause.** HAProxy 2.6 ends the stream properly when its client resets it. A bare config does the same, and `option abortonclose` did not help.

**Fix.** The config answers gRPC with `UNIMPLEMENTED`, and says why, before any gate is asked.

**What failed.** We hoped to require a later release. Debian's 3.0.11 passed this bug's test, but `TestProxiesCarryGRPC` hung there, for a reason that we did not find.

**Test.** `TestACancelledGRPCStreamDoesNotLookWhole` now wants the refusal.

**Cost.** gRPC needs another proxy.
