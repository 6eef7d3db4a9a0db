# S3 and S4: a stranger stopped a gate through its reverse proxy, and one key filled its memory

Fixed. The proxy takes a turn for each call, bounds a call's headers while it reads them, and shares its connections among tenants.

**Found by** the outside readers of bea300c (S3), and before them by our own reading (S4).

**How it showed.** A thousand connections each sent one call that waited for a version, with 600 tiny ones behind it. The waits ended together, and the gate stood still for 3 s and went `stale` (S3).
And 6,000 connections that had each had one allow took a gate to 3.8 GiB with tiny headers, after their key was revoked (S4).

**Cause.** Turns were taken only for reads of the socket, and not for what TLS and `net/http` had buffered. One allow took a connection out of the limiter for good, and nothing bounded the number of headers or the life of a refused call.

**Fix.** It is in `internal/gate/front/proxy`.

- Each call takes a turn after it is decided, and so does each read of decrypted bytes.
- A call with over 100 headers gets 431. The lines are counted above TLS as they are read, so a head that never ends is refused too.
- A connection is a stranger's again after a 401, and while it sends a head of over 8 KiB. A refused call has 10 s to end.
- A full port closes a stranger's connection, or else one of the tenant that has the most.

We did not put every connection back in the limiter for each call. More than 1,024 honest calls at once would then have pushed each other out.

**Tests.** `TestEveryCallTakesATurnBeforeItIsAnswered`, `TestTheProxyReadsOnlySoManyHeaders`, `TestAConnectionWhoseKeyIsRevokedIsAStrangersAgain` and `TestOneTenantCannotHoldAllOfTheProxysConnections`.

**Cost.** Each call yields once more and takes one lock, and heads are read 1 KiB at a time. We did not measure that. `OPTIONS *` now gets 400.
A full port closes an old connection, which may be a WebSocket, where it used to refuse the new one. A valid key can still hold the memory of one allowed, unfinished call on each connection.

**A second reader** found one way round the bound on headers. A single `Trailer` line can name thousands, and `net/http` keeps each name as it does a header. On 6,000 connections that took a gate to 1.6 GiB
after the key was revoked, and past 3.6 GiB before. Those names now count among the 100, and `TestTheProxyReadsOnlySoManyHeaders` has the case.
The largest head that is still allowed, left unfinished on 6,000 connections, took a gate to 750 MiB.
