# PX4: an upload that the API has accepted is cut

Fixed at the gate's proxy, and in part behind Traefik. Open behind Caddy.

**Found by** an outside test of the connectors.

**How it showed.** The API says 202 and then reads the upload. The client sends all 320 KiB with no error, and the API gets 96 KiB. It happens at the gate's proxy, Traefik and Caddy. The API can tell, but the client mostly cannot.

**Cause.** Once the answer is over, Go's transport waits 50 ms for the body and closes. [T24](t24-hole-in-an-upload.md) mended only an early head.

**Fix.** At the gate's proxy a delivery (proxy/delivery.go) closes the connection in net/http's place, and after a 2xx only once the body has been sent, or the caller has paused for 10 to 20 s.
Traefik's plugin holds a 2xx that has a length for as long as the upload moves.

**What is left.** That hold failed for an empty answer, since Go's transport does not wait for anybody to read one. A chunked answer is not held, as it may be a stream.
Caddy has no such hook, and [its buffer passes a broken upload as whole](t24-hole-in-an-upload.md). Neither can refuse the call, since only the answer shows what the API does.

**Tests.** `TestAnUploadThatIsAcceptedBeforeItIsReadArrivesWhole` and `TestOddCallsAtEveryFront`. Two rows of `TestOddCallsWhereTheyAreKnownBugs` are expected to fail.
