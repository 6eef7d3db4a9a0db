# UE6: a server that is handed its connections opened WebSockets with no key

**Fixed.**

**Found by** an outside test of the middlewares.

**How it showed.** A port multiplexer gave sockets to an Express server by `server.emit("connection", socket)`. With no key, three WebSockets of three got 101, until the first plain call.

**Cause.** `upgrades.ts` found a server only when it accepted a connection itself, or at a plain call.

**Fix.** A server is also found at its `connection` event, and its app as soon as that becomes a `request` listener. The second half protects other servers: a middleware in an app that nobody knows is taken for a wrapped one, and [decides the upgrades of them all](ty6-wrapped-guard-refuses-other-servers.md). That half caused [UH6](uh6-spare-server-opens-sockets.md), and now protects only servers that are handed their connections too.

**Test.** "a server that is handed its connections has its first upgrade decided, and no other server has", in `alone.test.ts`. We tried an HTTPS server by hand.

**Cost.** Importing the client now also wraps `emit`, `on` and `addListener` of Node's servers. We did not time that. A server that is handed its connections now shares the limits of TY3 and TY6 with those that listen.
By reading, an app that is given to a server which never listens now counts as known, so another server that wraps that app is guarded only from its first plain call, as in TY3.
