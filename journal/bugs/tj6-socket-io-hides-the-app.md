# TJ6: Socket.IO turned off the guard of a server's other WebSockets

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** With Socket.IO attached, a `ws` socket got 101 with a revoked key.

**Cause.** Socket.IO replaces the server's listeners, so [the client](cl9-websockets-pass-express.md) found no app among them.

**Fix.** The client notes a server's app before its listeners are removed. An earlier fix found the app only by its first plain call.

**Test.** "a middleware behind Socket.IO decides upgrades from the first", in `alone.test.ts`.

**Cost.** Importing the client wraps `listen` and `removeAllListeners` of Node's servers.
