# TJ2: WebSockets that followed the old recipe were refused, or charged twice

**Fixed in part. The rest is an upgrade step.**

**Found by** an outside test of the fixes.

**How it showed.** An app's `describe` that read `request.body` gave every socket 500. A listener that took the key from the query got 401, and one with its own `describe` was charged twice.

**Cause.** Since [CL9's fix](cl9-websockets-pass-express.md), the app's guard comes before every listener.

**Fix.** `describe` gets an empty body. The other two apps must set `webSockets: false`. Only running a listener shows whether it guards itself, and by then one that does not has opened the socket.

**Test.** The tester's script, which still fails for those two.
