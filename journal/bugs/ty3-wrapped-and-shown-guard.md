# A revoked key opened WebSockets past a wrapped Express middleware

**Fixed, but for some apps' upgrades before their first plain call.** It is what was left of [CL9](cl9-websockets-pass-express.md).

**Found by** an outside test of the clients.

**How it showed.** A plain call got 401 and a WebSocket 101, if a function wrapped a middleware that was also on a route or in `use` elsewhere. So it did on the second of two servers that shared a function, until that had had a plain call. A router on a route, and a rewrite of `request.url`, hid a middleware too.

**Cause.** A middleware counted as hidden only if no app showed it anywhere, and what one server had taught was not used for its twin.

**Fix.** Being hidden is now a fact about a middleware in one server. Any plain call that the app's routers do not explain establishes it. Before that, a handler in `use` that passes on just its own three arguments is taken for a wrapper (`sources.ts`). A server with no known app borrows from one whose listeners have the same text. Routers on routes are read.

**Tests.** In `alone.test.ts`: "a middleware that is … decides the first upgrade", "… once it has had a plain call", "a second server of the same function …" and "no plain call closes a public path's sockets".

**What failed.** To borrow a twin's app outright gave a factory's servers each other's middleware, so a server's own evidence comes first.

**Cost.** Each plain call is matched against the app's `use` layers once more, which we did not time. An app that has a middleware somewhere, and wraps some other one, gets the upgrades under that wrapper decided. So do all of its upgrades after a rewrite has led a call to a middleware. `webSockets: false` and the listener in docs/typescript.md avoid both.

**What is left.** A wrapper of another shape around a middleware that the app also shows, a rewrite, and a middleware that is made anew for each call are unknown until the first plain call through them. Only to run the app's handlers would tell sooner, and that would serve the call. To assume the worst of every handler would refuse the public sockets of any app with a logger. "… decides the upgrades before that too" is expected to fail.
