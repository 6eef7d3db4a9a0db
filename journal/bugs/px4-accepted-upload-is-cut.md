# PX4: an upload that the API has accepted is cut

Fixed at the gate's proxy, and in 0.3.0 in part behind Traefik and Caddy. By [the design of 0.4.0](../decisions/from-the-head.md) it is left to each of the other proxies.

**Found by** an outside test of the connectors.

**How it showed.** The API says 202 and then reads the upload. The client sends all 320 KiB with no error, and the API gets 96 KiB. It happens at the gate's proxy, Traefik and Caddy. The API can tell, but the client mostly cannot.

**Cause.** Once the answer is over, Go's transport waits 50 ms for the body and closes. [T24](t24-hole-in-an-upload.md) mended only an early head.

**Fix.** At the gate's proxy a delivery (proxy/delivery.go) closes the connection in net/http's place, and after a 2xx only once the body has been sent, or the caller has paused for 10 to 20 s.
Traefik's plugin holds a 2xx that has a length for as long as the upload moves.
Caddy and Traefik read a body with a length of under 1 MB before they call the API, and then send it at once. With an empty 202, the API got all of 900 KB, where it had got 135 KB.

**What is left.** A longer body, a chunked one, and one that the socket to the API does not take within 50 ms, which we tried only on loopback. Of 8 MB, the API got 2 at most.
Traefik's hold failed for an empty answer, since Go's transport does not wait for anybody to read one. A chunked answer is not held, as it may be a stream.
Caddy has no such hook, and [its buffer passes a broken chunked upload as whole](t24-hole-in-an-upload.md). Neither can refuse the call, since only the answer shows what the API does.

**HAProxy.** On a crowded machine it once lost the last 85 KB of such an upload of 3 MB. No crowd is needed, only an API that reads more slowly than the client sends.
With a pause of 5 ms for each 100 KB, all of 60 uploads were cut. Of 300 KB the API got 128 KB at most, and of 3 MB under 1 MB.
By the source of 2.6.0, HAProxy ends a connection to a server with a reset unless the server has closed first, and a reset drops what the socket has not yet sent. It does so once the answer is over and the last byte is in the socket.
No config that we tried cures that. Each row is for uploads of 0.3, 3 and 12 MB, ten at once, half of which were read with that pause.

| Config | Cut | |
|---|---|---|
| As shipped | 60 of 120 | |
| `http-reuse safe` in `to_api` | 20 of 240 | The connection may stay in the pool of idle ones. |
| A third hop in `mode tcp`, which closes gently | 7 of 120 | Each lacked under 64 KB. We think that `to_api` drops its buffer when the first hop closes. |
| The same, with `http-server-close` and `http-pretend-keepalive` in place of `http-reuse never` | 3 of 960 | We did not find why. Each call takes three connections, where `maxconn` allows for two. |
| The hop in `mode tcp` in place of `to_api` | 0 of 1,680 | But `to_api` is what keeps clients from [repeating a call that the API dropped](px1-haproxy-hides-a-dropped-call.md). |

The last would trade a loss that the API can see for work done twice, so the config is unchanged.

**Tests.** `TestAnUploadThatIsAcceptedBeforeItIsReadArrivesWhole` and `TestOddCallsAtEveryFront`. Three rows of `TestOddCallsWhereTheyAreKnownBugs` are expected to fail. The one that reads slowly shows HAProxy's fault, which the other two show only by chance.

**Cost.** Up to 1 MB of memory for each allowed upload, whose start the API cannot answer before its end.
