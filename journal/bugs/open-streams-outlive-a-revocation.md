# Open streams: an open stream outlives its key's revocation

Fixed at the gate's proxy. Behind Caddy 2.11, Traefik and Envoy it is bounded, and behind nginx, HAProxy and Caddy 2.6 it is open.

**Found by** a review of the promises against the manual, which admits it.

**How it showed.** A WebSocket or a gRPC stream goes on carrying messages after its key is revoked, though new calls are refused within 2 s.

**Cause.** A stream is checked only when it opens.

**Fix.** At the gate's proxy a permit (proxy/permit.go) judges the call again, with no charge, before each piece of a body, a WebSocket or an answer that has run for 500 ms, and twice a second while none comes. A refusal resets the connection.
A stale gate holds the bytes for up to 30 s, so a brief loss of its lease ends no stream. The wait for an answer is not covered: a call that ends its own session must hear that it did. A download with a length outlasts an expiry.

**Other proxies** ask before a call and have no hook after it, and the gate never sees the stream's bytes. So no config can meet the 2 s, and only time can be bounded.
Caddy 2.11 ends a WebSocket after 10 minutes. Traefik and Envoy do so for gRPC too, though Envoy's was not run. The timeouts of nginx, of HAProxy's tunnels and of Caddy 2.6 count only silence, which a thief avoids.
Event streams are not bounded behind any of them, nor is gRPC behind nginx or Caddy. Traefik's plugin could ask again if gates had a check that charges nothing, which we did not add.

**Tests.** `TestARevocationEndsCallsThatAreOpen` failed before. See also proxy/permit_test.go and `TestProxiesBoundTheLifeOfAWebSocket`. A row of `TestOddCallsWhereTheyAreKnownBugs` is expected to fail.

**Cost.** A decision for each piece, which we did not time. A stream now ends when its key, JWT or session expires, or a new rule forbids it.
