# PX12: behind HAProxy, a cancelled gRPC stream looks whole

Open.

**Found by** an outside test of the connectors.

**How it shows.** 20 of 20 streams that the client cancelled halfway ended with `io.EOF` at the API, so half an import looks whole. nginx, Caddy and Traefik were right.

**Cause.** HAProxy 2.6 ends the stream properly when its client resets it. A bare config does the same, and `option abortonclose` did not help.

**Suggested fix, untried.** Require a later HAProxy, if one is right, or do not offer gRPC there.

**Test.** `TestACancelledGRPCStreamDoesNotLookWhole`, expected to fail.
