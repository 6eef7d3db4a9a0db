# PX16: a body that is written after a revocation reaches the API

Fixed at the gate's proxy, and in 0.3.0 bounded in time behind the others. By [the design of 0.4.0](../decisions/from-the-head.md) it no longer is.

**Found by** an outside test of the connectors.

**How it showed.** A client sends the head of a `POST`, and its key is then revoked. It writes a payout 70 s later, and the API gets it whole. That worked through the gate's proxy, nginx, Caddy and Traefik.

**Cause.** A call is decided on its head, and nothing bounds the time for its body.

**Fix.** The gate's proxy [checks again before each piece](open-streams-outlive-a-revocation.md). The others ask only once, so their configs bound the time.
nginx has no such timeout, but reads `proxy_bind` once it has the body, so a late call is bound to an address that fails, and gets 408. HAProxy's filter has a deadline, and now takes every body that has not all come.
Traefik's plugin has one too. Caddy 2.11 has `read_timeout`, and Envoy `request_timeout`, which was not run. Caddy 2.6 reads up to 1 MiB before it calls the API, and does not call it late.
Either Caddy reads a body of under 100 KB before the check.

**What is left.** 60 s, and more for a caller that pads its body past 300 KB, since [a steady upload must pass](tl7-configs-refuse-too-much.md) and no proxy can tell the two apart.
Caddy 2.6 does not bound what follows the first MiB, nor do nginx and Caddy 2.11 a body of 100 MB. Behind Envoy, an API that answers while it reads lifts the bound.

**Tests.** `TestARevocationEndsCallsThatAreOpen` and `TestProxiesBoundTheTimeForABody`. The second showed that HAProxy's own timeouts do not end every slow body. `TestProxiesStopAPaddedBodyThatIsHeldBack` is expected to fail at Caddy 2.6.

**Cost.** An upload of over 60 s can fail if it is slower than 5 KB a second, is chunked behind Caddy, or is behind Envoy.
