# TJ2: WebSockets that followed the old recipe were refused, or charged twice

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** An app's `describe` that read `request.body` gave every socket 500. A listener that took the key from the query got 401, and one with its own `describe` was charged twice.

**Cause.** Since [CL9's fix](cl9-websockets-pass-express.md), the app's guard comes before every listener.

**Fix.** `describe` gets an empty body. And the app's guards leave a server's upgrades alone if there is a guard that no app shows, and every listener has the recipe's `assignSocket` and `detachSocket` in its source.
Running a listener would tell more surely, but by then one that does not guard itself has opened the socket.

**Test.** "a listener that follows the recipe is the only one to decide its upgrades".

**Cost.** An app that has moved those steps to another function, or has another listener too, must still set `webSockets: false`.
