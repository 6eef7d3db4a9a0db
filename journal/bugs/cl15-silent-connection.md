# CL15: the TypeScript admin client keeps using a silent connection

**Open.**

**Found by** an outside test of the clients.

**How it shows.** A revocation failed for its whole 30 s beside a healthy keeper, and the key stayed allowed. A new client succeeded at once.

**Cause.** `failover` in admin.ts sends no pings, and keeps a session after a try has timed out. By reading, Go's `Keys` does the same over HTTP/2.

**Suggested fix, untried.** Abort the session after such a try.

**Test.** A part of `TestTheTypeScriptAdminClient`, in e2e, is expected to fail.
