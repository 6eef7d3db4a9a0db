# K15 and others: what a caller could still get through to the API

All fixed. The Envoy config has still not been run against Envoy.

**Found by** [the third round of attacks](../audits/attacks-3.md) (K15, which was already known), and by the outside readers of bea300c (the others).

| How it showed, and why | Fix | Test | Cost |
|---|---|---|---|
| K15. HAProxy and both clients' middleware passed on trailers, so an API that merges them with headers could be told a false tenant. | The middleware drops them. HAProxy 2.6 cannot, so a Lua filter answers 400 before the API has the end of the body. | `TestNoTrailerPassesAProxy`, `TestMiddlewarePassesOnNoTrailers`, `alone.test.ts` | No API gets trailers. In HAProxy, a body of no stated length is copied once more, and each refusal logs a line. |
| nginx took any server's 2xx for an allow, as `auth_request` does. | A `map` sends the call on only if `Tollgate-Decision` is `allow`. Otherwise it gets 502. | `TestNginxLetsOnlyAGatesAllowThrough` | `proxy_pass` has a variable. |
| A tenant could register the key `STOLEN x` or `STOLEN:x`. An API that read `Authorization` itself could take that for another's revoked key. | The reverse proxy and the middleware remove that header if it could be read so. The call is still allowed, since a key may be any printable string. | `TestAnUpstreamGetsNoKeyThatItCouldTakeForAnother`, `alone.test.ts` | For such keys, an API must go by `Tollgate-Tenant`. |
| Envoy did not show the gate `Tollgate.Tenant`, so nothing removed it. | The config shows the gate such names, and the gate has them removed. | `TestEnvoySampleShowsTheGateDottedHeadersAndNoFacts`, `TestEnvoy` | None. |

The proxies' configs that were copied earlier need these lines too, since a gate sees neither trailers nor another server's answer.
The runbook's step for a stolen root token now says to revoke the tokens that the thief made.

**A second reader** sent HAProxy 2.6.12 WebSockets in HTTP/1.1 and HTTP/2, chunked bodies of 20 MB to a slow API, and 12,000 calls of which a fifth had trailers. No honest call failed, no trailer passed, and its memory did not grow.
