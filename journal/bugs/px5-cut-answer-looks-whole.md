# PX5: an answer that the API broke off looks whole

Open.

**Found by** an outside test of the connectors.

**How it shows.** The API dies at row 500 of a chunked export of 1,000. That looks whole through Caddy 2.6, through HAProxy 2.6 in HTTP/2, and through the gate's proxy in HTTP/1.0, which nginx 1.22 speaks by default. In HTTP/1.0, nginx, Caddy and Traefik do as the gate does.

**Cause.** Those releases end the answer properly after a failed read. In proxy/loan.go, `Close` sends a FIN after an aborted answer that has no length.

**Suggested fix, untried.** Reset the connection, and require later releases. Caddy 2.11 was right in HTTP/1.1.

**Test.** `TestABrokenAnswerDoesNotLookWhole` and `TestAnAnswerThatTheAPIBrokeOffDoesNotLookWhole`, expected to fail.
