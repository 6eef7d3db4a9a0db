# PX16: a body that is written after a revocation reaches the API

Fixed at the gate's proxy, and bounded to 60 s behind the others.

**Found by** an outside test of the connectors.

**How it showed.** A client sends the head of a `POST`, and its key is then revoked. It writes a payout 70 s later, and the API gets it whole. That worked through the gate's proxy, nginx, Caddy and Traefik.

**Cause.** A call is decided on its head, and nothing bounds the time for its body.

**Fix.** The gate's proxy [checks again before each piece](open-streams-outlive-a-revocation.md). The others ask only once, so their configs bound the time.
nginx has no such timeout, but reads `proxy_bind` once it has the body, so a late call is bound to an address that fails, and gets 408. HAProxy's filter has a deadline, and now takes every body that has not all come.
Traefik has `readTimeout`, and Envoy `request_timeout`, which was not run. Caddy reads a body of under 100 KB before the check, and ends any other call once the API has been silent for 60 s.

**What is left.** Those 60 s. Behind Caddy and Envoy, an API that answers while it reads lifts the bound.

**Tests.** `TestARevocationEndsCallsThatAreOpen` and `TestProxiesBoundTheTimeForABody`. The second showed that HAProxy's own timeouts do not end every slow body.

**Cost.** An upload of over 60 s fails until the bound is raised. Behind Caddy the API's time to answer it counts too. Behind Traefik so does what a gRPC stream sends.
