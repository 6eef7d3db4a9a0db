# UB2: HAProxy closed a quiet WebSocket after 60 s

**Fixed, and never released.**

**Found by** an outside test of [the bound on open streams](open-streams-outlive-a-revocation.md).

**How it showed.** A socket with a good key and no traffic was closed after a minute.

**Cause.** Where a filter sees a tunnel's bytes, the client's and the server's timeouts apply in place of the tunnel's.

**Fix.** The filter has a listener of its own, whose timeouts are an hour. A first try gave it a whole extra hop, which would have taken three connections for each socket from a `maxconn` that allows for two.

**Test.** `TestHAProxyKeepsAQuietWebSocket` failed before.

**Cost.** At first it [held unanswered handshakes](uc2-haproxy-holds-a-handshake.md).
