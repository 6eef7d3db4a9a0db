# Open streams: an open stream outlives its key's revocation

Fixed at the gate's proxy. Behind Caddy 2.11, HAProxy, Traefik and Envoy it is bounded, and behind nginx and Caddy 2.6 it is open.

**Found by** a review of the promises against the manual, which admits it.

**How it showed.** A WebSocket or a gRPC stream goes on carrying messages after its key is revoked, though new calls are refused within 2 s.

**Cause.** A stream is checked only when it opens.

**Fix.** At the gate's proxy a permit (proxy/permit.go) judges the call again, with no charge, before each piece of a body, a WebSocket or an answer that has run for 500 ms, and twice a second while none comes. A refusal resets the connection.
A stale gate holds the bytes for up to 30 s, so a brief loss of its lease ends no stream. The wait for an answer is not covered: a call that ends its own session must hear that it did. A download with a length outlasts an expiry.

**Other proxies** ask before a call and have no hook after it, and the gate never sees the stream's bytes. So no config can meet the 2 s, and only time can be bounded.
Caddy 2.11, HAProxy, Traefik and Envoy end a WebSocket or a gRPC stream after 10 minutes, though Envoy's was not run.
HAProxy's own timeouts count only silence, so its filter has a deadline. That filter gets a WebSocket's bytes in `tcp_payload`, and not in `http_payload`. An error there closes both sides, where `txn:done()` left one open.

**What failed.** In nginx 1.22 and 1.31 we set eight timeouts to 1 s: `proxy_read_timeout`, `proxy_send_timeout`, `send_timeout`, `keepalive_time`, `keepalive_timeout`, `client_body_timeout`, `proxy_next_upstream_timeout` and `lingering_time`.
A WebSocket that kept talking outlived them all. A reload with `worker_shutdown_timeout 1s` ended it in 1.1 s, but a config cannot reload itself, so the manual advises that. Caddy 2.6 lacks the three settings that 2.11's bounds use.

Event streams and downloads are not bounded behind any of them. Traefik's plugin could ask again if gates had a check that charges nothing, which we did not add.

**Tests.** `TestARevocationEndsCallsThatAreOpen` failed before. See also proxy/permit_test.go and `TestProxiesBoundTheLifeOfAWebSocket`. `TestProxiesEndABusyWebSocketInTime` and `TestProxiesEndABusyGRPCStreamInTime` are expected to fail at nginx and Caddy 2.6. A row of `TestOddCallsWhereTheyAreKnownBugs` is expected to fail.

**Cost.** A decision for each piece, which we did not time. A stream now ends when its key, JWT or session expires, or a new rule forbids it. Behind HAProxy, each piece of a WebSocket or of a gRPC answer calls Lua.
