# PX3: Caddy says 200 to a call that it dropped

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** A client that closes its sending half after its call, as socat does, gets an empty `200 OK`. In 20 of 20 tries the API never got the `POST`. A revoked key gets that 200 too.

**Cause.** `reverse_proxy` takes a cancelled check for a success, writes nothing, and ends the route. Go then writes 200. That is inferred from how it behaves.

**Fix.** With `flush_interval -1`, Caddy 2.6 carries on when its client closes. That did nothing in 2.11. There each answer of a gate or the API is marked, and `intercept` turns a 200 with no mark into 502.

**Tests.** `TestAHalfClosedCallGetsNo200ButTheAPIs` and `TestOddCallsAtEveryFront`.

**Cost.** Caddy 2.6 no longer ends a call to the API as soon as its client has gone, [unless it is a `GET`](tl6-caddy-holds-abandoned-calls.md).
