# PX16: a body that is written after a revocation reaches the API

Open.

**Found by** an outside test of the connectors.

**How it shows.** A client sends the head of a `POST`, and its key is then revoked. It writes a payout 70 s later, and the API gets it whole. That worked through the gate's proxy, nginx, Caddy and Traefik.

**Cause.** A call is decided on its head, and nothing bounds the time for its body.

**Suggested fix, untried.** Check again when a slow body ends, or bound its time.

**Test.** `TestARevocationEndsCallsThatAreOpen`, expected to fail. It covers only the gate's proxy.
