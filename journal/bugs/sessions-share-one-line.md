# One address could stop everybody's sessions for new JWTs

Fixed at the gate's HTTP port.

**Found by** a review of the known issues.

**Cause.** New JWTs [take turns by address](../decisions/jwts.md). A request for a session had none, so all of them stood in one line, which one caller's forged tokens could fill. We read that in the code, and ran no such flood.

**Fix.** `/v1/sessions` reads `X-Forwarded-For` as a check does, though it does not require it. The configs of nginx and HAProxy now send it, as Caddy and Traefik did.

**What is left.** Requests that bring no address still share a line.

**Tests.** `TestARequestForASessionHasItsCallersAddress` and `TestProxiesTellTheGateWhoAsksForASession`.
