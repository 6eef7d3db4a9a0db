# TC1: a SCRIPT_NAME header reached a forbidden path

Fixed.

**Found by** an outside test of the clients. Behind the gate, gunicorn served `/admin/users` for `/docs/admin/users` with `SCRIPT_NAME: /docs`, even with no key.

**Cause.** The proxy and the middlewares did not know that header as one that moves a path.

**Fix.** They remove `SCRIPT_NAME` and `PATH_INFO`, however spelled. We rejected removing every name with an underscore, since APIs that read one such as `client_id` would break.
The Go middleware also takes our headers out of `Connection`, where they made a reverse proxy behind it drop the tenant.

**Test.** `TestTheUpstreamGetsNoHeaderThatMovesItsPath` and `TestMiddlewareLeavesNothingThatMisleadsAServerBehindIt`.

**Cost.** A proxy in front can no longer set `SCRIPT_NAME`. Set it in the environment of the API.
