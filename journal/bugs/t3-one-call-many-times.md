# T3: nginx, Caddy and the gate's proxy gave the API one allowed call many times

**Fixed,** in the gate and in the shipped configs. A copy of a config that was made earlier needs the same change.
The gate now [shares connections where it can do so without repeating a call](../decisions/fast-proxy.md#sharing-connections-and-each-call-once).

**Found by** a tester, with the shipped configs in front of real gates.

**How it showed.** An API did its work and then closed the connection with no answer, as a Go handler does when it panics. With 20 idle connections to it, one call ran 21 times, and was charged once.
nginx did that with a `GET`, a `PUT` or a `DELETE`. Caddy and the gate did it with calls that had no body, such as a `GET`, or a `POST` with an `Idempotency-Key`. HAProxy never did.

**The cause.** When a connection that was used before ends with no answer, nginx and Go's `net/http` assume that the server closed it while it was idle. They send the call again on the next one.

**The fix.** A call that could be repeated gets a new connection. nginx and Caddy keep none to the API, and nginx has `proxy_next_upstream off` there, in case the API has several addresses.
The gate still shares connections among calls with a body, which `net/http` cannot repeat. It resets the others when their calls are over, so that they hold no port.

Keeping the connections and only forbidding the repeat was tried in nginx, and loses honest calls. In front of an API that closed connections after 2 ms of idleness, 649 of 2,908 calls failed. With the fix, none of 4,018 did.

**The tests.** `TestProxiesDoNotRepeatACallThatTheAPIDropped` and `TestACallIsNeitherRepeatedNorLostToAnIdleConnection` failed before. `TestAConnectionForOneCallIsReset` guards the gate's ports.
The first no longer checks its one gate's health, and gives it longer to answer, since a stall could fail it. A second reader found it as strict.

**The cost.** A connection for each such call. These are `GET`s from 16 callers in 4 s, on loopback, to an API that does nothing. The machine was very busy, so they are rough.

| | Before | After |
|---|---|---|
| nginx | 6,900 | 3,600 |
| Caddy | 1,030 | 430 |
| The gate | 1,900 to 2,400 | 1,800 |

Between machines it adds a round trip, and with TLS a handshake. We did not measure those.

**A fault in the first fix.** It told the API to close each connection. A second tester found that an API which had not read the body then reset the connection, and lost its own answer: with a body of 10 KB and an answer of 200 KB, 85 of 100 were cut short through nginx.
The proxies now close without saying so, and none of that tester's 600 calls failed. `TestProxiesDoNotTellTheAPIToClose` failed before.

**What is left.** nginx and Caddy cannot reset a connection, and they close first, so each call holds a port for a minute. The gate holds none.
Linux reuses such ports on loopback. For an API on another machine, [the operator must tell it to](../../docs/proxies.md#each-call-once), or by our estimate calls would begin to fail at some 470 a second.
