# CL9: a WebSocket opened with no key behind the Express middleware

**Fixed** for a middleware that an app or its routers use directly.

**Found by** an outside test of the clients.

**How it showed.** Behind `app.use(middleware(gates))`, a WebSocket got 101 with no key, or with a revoked one.

**Cause.** Node gives an upgrade to the server's listeners, and not to Express.

**Fix.** The client learns of each server at its first connection, through Node's diagnostics channel. If that serves an Express app, an upgrade first passes each of our middlewares that is mounted on its path (`upgrades.ts`).
Waiting for the middleware's first plain call would have missed a WebSocket that came sooner. A listener that calls the middleware itself, as the manual had it do, is charged again only if it describes another call.

**Tests.** `TestExpressServesOnlyWhatWasDecided/CL9`, and "an app's middleware decides the upgrades under its path, once".

**Cost.** It reads Express's own list of layers. An app with public WebSockets under a guarded path must now say `webSockets: false`.

**What is left.** Nothing can look inside a function, so a wrapped middleware and a mounted app are not found, and an app behind Socket.IO [is found late](tj6-socket-io-hides-the-app.md). Guarding every server of the process would close sockets that were never behind Tollgate.
