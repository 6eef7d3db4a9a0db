# PX8: a refused upload gets a reset, and not its refusal

Open.

**Found by** an outside test of the connectors.

**How it shows.** At the gate's proxy, Python's urllib got a reset in place of the 429 for 10 of 10 uploads of 50 KB. Without `Connection: close` it takes over 256 KB. Caddy and Traefik do the same.

**Cause.** `serveStock`, in proxy/stock.go, closes with the body unread.

**Suggested fix, untried.** Read and drop the body for `peerTimeout` before closing.

**Test.** `TestARefusedUploadGetsItsRefusal`, expected to fail. It covers only the gate's proxy.
