# TJ6: Socket.IO turned off the guard of a server's other WebSockets

**Fixed from the app's first plain call.**

**Found by** an outside test of the fixes.

**How it showed.** With Socket.IO attached, a `ws` socket got 101 with a revoked key.

**Cause.** Socket.IO replaces the server's listeners, so [the client](cl9-websockets-pass-express.md) found no app among them.

**Fix.** The middleware also finds its app and server by the first request that reaches it. Before that, nothing links the two, so the manual gives such apps the recipe.

**Test.** "an app behind another listener has its upgrades decided once it has been called", in `alone.test.ts`.
