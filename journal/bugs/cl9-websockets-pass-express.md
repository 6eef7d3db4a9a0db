# CL9: a WebSocket opened with no key behind the Express middleware

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Behind `app.use(middleware(gates))`, a WebSocket got 101 with no key, or with a revoked one.

**Cause.** Node gives an upgrade to the server's listeners, and not to Express.

**Fix.** The client learns of each server at its first connection, through Node's diagnostics channel. If that serves an Express app, an upgrade first passes each of our middlewares that is mounted on its path (`upgrades.ts`).
Waiting for the middleware's first plain call would have missed a WebSocket that came sooner. A listener that calls the middleware itself, as the manual had it do, is charged again only if it describes another call.

A mounted app is found through the closure that Express keeps it in (`express.ts`). Nothing can look inside any other function, so a middleware that no app shows decides all upgrades that no other does.
We considered running the app's handlers on a copy of the upgrade, but one that answered early, as a cache does, would let the socket by.

**Tests.** `TestExpressServesOnlyWhatWasDecided/CL9`, "an app's middleware decides the upgrades under its path, once", and "a middleware … decides upgrades from the first" for six layouts. Those six also passed on Express 4.

**Cost.** It reads Express's own list of layers. An app with public WebSockets under a guarded path, or with a wrapped middleware, must now say `webSockets: false`.
A wrapped middleware also guards the process's other Express servers, and until its first plain call, those with no Express app.
