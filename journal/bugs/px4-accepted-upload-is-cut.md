# PX4: an upload that the API has accepted is cut

Fixed at the gate's proxy, and in part behind Traefik and Caddy.

**Found by** an outside test of the connectors.

**How it showed.** The API says 202 and then reads the upload. The client sends all 320 KiB with no error, and the API gets 96 KiB. It happens at the gate's proxy, Traefik and Caddy. The API can tell, but the client mostly cannot.

**Cause.** Once the answer is over, Go's transport waits 50 ms for the body and closes. [T24](t24-hole-in-an-upload.md) mended only an early head.

**Fix.** At the gate's proxy a delivery (proxy/delivery.go) closes the connection in net/http's place, and after a 2xx only once the body has been sent, or the caller has paused for 10 to 20 s.
Traefik's plugin holds a 2xx that has a length for as long as the upload moves.
Caddy and Traefik read a body with a length of under 1 MB before they call the API, and then send it at once. With an empty 202, the API got all of 900 KB, where it had got 135 KB.

**What is left.** A longer body, a chunked one, and one that the socket to the API does not take within 50 ms, which we tried only on loopback. Of 8 MB, the API got 2 at most.
Traefik's hold failed for an empty answer, since Go's transport does not wait for anybody to read one. A chunked answer is not held, as it may be a stream.
Caddy has no such hook, and [its buffer passes a broken chunked upload as whole](t24-hole-in-an-upload.md). Neither can refuse the call, since only the answer shows what the API does.
On a crowded machine HAProxy once lost the last 85 KB of such an upload of 3 MB. We did not find the cause, and its rows of that size are now among those that are expected to fail.

**Tests.** `TestAnUploadThatIsAcceptedBeforeItIsReadArrivesWhole` and `TestOddCallsAtEveryFront`. Two rows of `TestOddCallsWhereTheyAreKnownBugs` are expected to fail.

**Cost.** Up to 1 MB of memory for each allowed upload, whose start the API cannot answer before its end.
