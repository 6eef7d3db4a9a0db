# UE8: a WebSocket that an Express route opened outlived a revocation

**Fixed.**

**Found by** an outside test of the middlewares.

**How it showed.** A server with no `upgrade` listener gave the handshake to a route, which called `handleUpgrade` of ws. The socket still echoed 15 s after `key revoke --wait`.

**Cause.** ws writes to the socket, so the response never began, and `opencalls.ts` took the call for one whose answer is awaited. Those are never cut.

**Fix.** A plain call with `Upgrade: websocket` is an offer. It counts as an upgrade until its response begins with another status than 101. The same socket now closes in 0.4 s.

**Tests.** In `alone.test.ts`: "a revocation closes a WebSocket that a route accepted …", "no frame of a route's WebSocket is received …" and "a call that offers an upgrade and gets a plain answer is a plain call".

**What we ruled out.** To count an offer as an upgrade for good would keep it open after a plain answer, and cut a later caller's call on the same connection. To count every `Upgrade` would cut the awaited answers of clients that offer `h2c` on plain calls.

**Cost.** A revocation cuts an offer that is still awaited, as it does any handshake. A handler that takes over the socket of a call which asked for no WebSocket is still not noticed.
