# C3: Caddy sent checks to the API

Fixed, in the shipped Caddyfile. A copy that was made earlier needs the line `keepalive off` too.

**Found by** [the fifth audit](../audits/audit-5.md).

**How it showed.** For a second and a half, the API got checks that were meant for a gate. They had the clients' own headers, so one with no key could carry a false `Tollgate-Tenant` and `X-Original-Url`.

**Cause.** Caddy 2.6 keeps the address to dial in a variable of the request (caddyserver/caddy#7859). A check may begin a dial, and then take a connection that has come free. If that dial is slow to start,
the request has gone on to the API, so it connects there and joins the gate's pool. The config took no such answer for an allow, but the API had run the call by then.

**Fix.** Caddy keeps no connections to gates. Each check then waits for its own dial, and no other check can get that connection. Removing forged headers first would still have shown the API unchecked calls, and their keys.

**Test.** `TestCaddySendsNoCheckToTheAPI`. By hand, bursts of 200 calls for 30 s sent 66 checks to the API before the fix, and none after it.

**Cost.** A connection for each check. That run, on loopback with stand-ins for the gate and the API, made 82,600 calls in place of 86,000.
Between machines it adds a round trip, and with `public_tls` a handshake. We did not measure those.

**A second reader** took the line out, and the test failed, with 449 of 500 checks on a used connection.
