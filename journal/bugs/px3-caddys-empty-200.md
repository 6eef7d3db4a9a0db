# PX3: Caddy says 200 to a call that it dropped

Open.

**Found by** an outside test of the connectors.

**How it shows.** A client that closes its sending half after its call, as socat does, gets an empty `200 OK`. In 20 of 20 tries the API never got the `POST`. A revoked key gets that 200 too.

**Cause.** `reverse_proxy` takes a cancelled check for a success, writes nothing, and ends the route. Go then writes 200. That is inferred from how it behaves.

**Suggested fix, untried.** Make an answer that nobody wrote a 502.

**Test.** `TestAHalfClosedCallGetsNo200ButTheAPIs`, expected to fail.
