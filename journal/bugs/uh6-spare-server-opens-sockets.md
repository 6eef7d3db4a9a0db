# UH6: a server that never listens made another open WebSockets with no key

**Fixed where the other server listens. Open where it is handed its connections,** as it was before. The fix of [UE6](ue6-server-that-is-handed-connections.md) caused it, and no release had it.

**Found by** an outside test of the fixes to the middlewares.

**How it showed.** A program made `http.createServer(app)`, which never listened, and served by a second server whose function called `app`. Three upgrades of three with no key got 101.

**Cause.** UE6's fix noted an app as soon as it became a `request` listener. Its middleware then had a known place, and was no longer taken to be hidden in the second server. The same step tied a server to its first app, even if that was replaced before the server listened.

**Fix.** A server that accepts its own connections, or has given a middleware a plain call, goes by the apps that it went by before UE6's fix. An app that is only attached to a server counts only for the servers that this fix newly found. It no longer ties a server to an app. The three upgrades now get 401, and UE6's still do.

**Not chosen.** To undo UE6's fix would open sockets with no key again. To ignore attached apps everywhere would refuse the public sockets of a second server behind a port multiplexer, which have always worked.

**Tests.** In `alone.test.ts`: "a server that never listens … leaves its app's middleware to a server that wraps the app" and "a server whose app was replaced before it listened …". They failed first.

**Cost.** Until a server that is handed its connections has had a plain call, its middleware also decides the upgrades of the servers that listen, as it did before UE6's fix. That is [TY6](ty6-wrapped-guard-refuses-other-servers.md), and one assertion of UE6's test is now expected to fail.

**What is left.** If the wrapping server is itself handed its connections, a spare server still leaves its upgrades undecided until the first plain call, as in [TY3](ty3-wrapped-and-shown-guard.md). "a spare server leaves its app's middleware to a wrapping server that is handed its connections" is expected to fail.
