# PX8: a refused upload gets a reset, and not its refusal

Fixed at the gate's proxy and behind Traefik. Open behind Caddy.

**Found by** an outside test of the connectors.

**How it showed.** At the gate's proxy, Python's urllib got a reset in place of the 429 for 10 of 10 uploads of 50 KB. Without `Connection: close` it takes over 256 KB. Caddy and Traefik do the same.

**Cause.** `serveStock`, in proxy/stock.go, closes with the body unread.

**Fix.** After a refusal, the gate's or the API's, the gate closes its sending half and drops what comes for up to 10 s. Traefik's plugin sends a gate's refusal, and then does the same.

**What failed.** Caddy has no handler that drops a body. Reading `{http.request.body}` before passing on a 429 did get the refusal to callers that had sent 20 MB, in 2.6 and 2.11.
But it holds all of the body in memory, and a caller that read before it sent got no answer, so we left it out.

**Test.** `TestARefusedUploadGetsItsRefusal`, and `TestARefusedUploadGetsItsRefusalBehindAProxy`, which is expected to fail at Caddy.
