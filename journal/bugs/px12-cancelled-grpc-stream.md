# PX12: behind HAProxy, a cancelled gRPC stream looks whole

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** 20 of 20 streams that the client cancelled halfway ended with `io.EOF` at the API, so half an import looks whole. nginx, Caddy and Traefik were right.

**Cause.** HAProxy 2.6 ends the stream properly when its client resets it. A bare config does the same, and `option abortonclose` did not help.

**Fix.** With `max-reuse 0`, each call has its own connection to the API, and the fault does not show. We found that by trial, and did not read HAProxy's source.

**What failed.** We hoped to require a later release. Debian's 3.0.11 passed this bug's test, but `TestProxiesCarryGRPC` hung there, for a reason that we did not find. We then refused all gRPC, [which was needless](tl7-configs-refuse-too-much.md).

**Test.** `TestACancelledGRPCStreamDoesNotLookWhole`.

**Cost.** A connection for each gRPC call, which was not timed.
