# T18: HAProxy gave a broken pipe in place of a refusal

**Fixed,** in the shipped `haproxy.cfg` and `tollgate.lua`. Replace both together: the new script with the old config answers 502 to a refused call that has a body.

**Found by** a tester of the clients and the proxies, on real processes.

**How it showed.** Python's `http.client` sent a POST of 20 KB over 0.1 s, with a bad key. It got `BrokenPipeError` 20 times of 20, and so no status, reason or `Retry-After`. Nothing reached the API. That breaks D47.

**The cause.** The script answered with `txn:done`, after which HAProxy closes a connection whose body is unread.

**The fix.** A refused HTTP/1 call that has a body is answered by a Lua service, which sends the answer at once and then reads the body and drops it. So is the 502 when no gate answers.
A caller that waits for `100 Continue` is answered as before, so that it is not asked for its body. `wait-for-body` would have covered only what fits in HAProxy's buffer.
`TestHAProxyTakesTheBodyOfACallThatItRefuses` failed before.

**The cost.** HAProxy reads a refused body for as long as its caller keeps sending, and `timeout client` ends one that pauses. A deadline in the service had no effect, since HAProxy 2.6 then reads the rest itself.
The config's own 400 for a tunnel or an odd host still closes at once. So does the answer to a request for a session whose body is larger than the buffer.
