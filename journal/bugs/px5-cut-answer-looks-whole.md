# PX5: an answer that the API broke off looks whole

Fixed at the gate's proxy. In 0.3.0 the configs of the others refused what their proxy cannot carry, and by [the design of 0.4.0](../decisions/from-the-head.md) they no longer do.

**Found by** an outside test of the connectors.

**How it showed.** The API dies at row 500 of a chunked export of 1,000. That looks whole through Caddy 2.6, through HAProxy 2.6 in HTTP/2, and through the gate's proxy in HTTP/1.0, which nginx 1.22 speaks by default. In HTTP/1.0, nginx, Caddy and Traefik do as the gate does.

**Cause.** Those releases end the answer properly after a failed read. In proxy/loan.go, `Close` sends a FIN after an aborted answer that has no length.

**Fix.** During a call in HTTP/1.0, the gate's socket is set to be reset when it is closed. Only a whole answer undoes that, so the gate's own death resets it too.
nginx, Caddy, HAProxy and Traefik [refuse HTTP/1.0 a 2xx with no length](tl7-configs-refuse-too-much.md). Such an answer also gets a 502 that says why from HAProxy 2.6 in HTTP/2, and from Caddy 2.6 unless it is an event stream. `TOLLGATE_UNSIZED=passed` has those two take the risk.

**Tests.** `TestABrokenAnswerDoesNotLookWhole`, `TestAnAnswerThatTheAPIBrokeOffDoesNotLookWhole` and `TestOddCallsAtEveryFront`.

**Cost.** Those calls fail, and the 502 comes after the API has run. Most APIs chunk long answers, so Caddy 2.6 is no longer recommended.
