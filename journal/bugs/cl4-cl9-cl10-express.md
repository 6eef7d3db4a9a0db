# CL4, CL9 and CL10: Express serves calls that a forbid should stop

**Fixed.** `TestExpressServesOnlyWhatWasDecided` covers each.

**Found by** an outside test of the clients. By default Express serves `/ADMIN` as `/admin` (CL10). A mounted router serves `/refunds/` as `/refunds`, however strict it is (CL4). And a WebSocket never reaches the middleware (CL9).

**Fix of CL4 and CL10.** Gates [hold a forbid in every spelling](ev16a-head-passes-a-forbid.md), which mends every connector.

**What we weighed first.**

- Refusing a lax app misses its routers, and refusing a last slash breaks routes that have one. Asking about a second spelling charges twice.
- The middleware first meets its server with a plain call, so a WebSocket that came earlier would pass. It also cannot tell which sockets are meant to be public.
