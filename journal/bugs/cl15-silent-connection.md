# CL15: the TypeScript admin client keeps using a silent connection

**Fixed.**

**Found by** an outside test of the clients.

**How it shows.** A revocation failed for its whole 30 s beside a healthy keeper, and the key stayed allowed. A new client succeeded at once.

**Cause.** `failover` in admin.ts sends no pings, and keeps a session after a try has timed out. By reading, Go's `Keys` does the same over HTTP/2.

**Fix.** After a try times out, the next goes on a new connection. The old one is closed once its calls end, since aborting it would break a backup beside a call that was only slow. That costs a handshake for each timeout. We did not look at Go's `Keys`.

**Test.** A part of `TestTheTypeScriptAdminClient`, in e2e, failed first.
