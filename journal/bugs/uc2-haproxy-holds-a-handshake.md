# UC2: HAProxy held an unanswered WebSocket handshake for an hour

**Fixed, and never released.**

**Found by** an outside test of [UB2's fix](ub2-haproxy-closes-a-quiet-socket.md).

**How it showed.** Handshakes that the API never answered stayed open after their clients had left. Once they filled `maxconn`, plain calls got no answer.

**Cause.** The socket's timeout of an hour also covered the wait for the 101, and the inner hop did not heed the outer's close.

**Fix.** That hop is a listener of its own, with `option abortonclose`. Leaving out the long timeout was tried first, and closed quiet sockets again.

**Test.** `TestHAProxyLetsGoOfAHandshakeThatItsClientHasLeft` failed before.

**Cost.** The config names the API's servers once more.
