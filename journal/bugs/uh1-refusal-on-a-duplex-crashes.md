# UH1: one refused POST crashed a Node server whose connections are Duplex streams

**Fixed.** The fix of [UE10b](ue10b-refused-upload-behind-express.md) caused it, and no release had it.

**Found by** an outside test of the fixes to the middlewares.

**How it showed.** A server got its connections by `server.emit("connection", stream)`. A caller with no key sent a POST with `Connection: close`, and the process exited with a `TypeError`.

**Cause.** `closeAfterBody` saved `socket.destroySoon` and called it later. Only a `net.Socket` has that method, and Node takes any Duplex.

**Fix.** A connection without the method is left to Node, which ends only its sending half. The same call now gets 401, and the server lives.

**The same mistake elsewhere.** `Hold` wrapped `_writev`, which a Duplex need not have either. Writes that had queued up behind a hold then threw. That was older, but the fixes of [UE6](ue6-server-that-is-handed-connections.md) and [UE8](ue8-socket-that-a-route-opens.md) bring more connections to it. It now wraps only the methods that are there. The call of `resetAndDestroy` was already in a `try`.

**Tests.** In `alone.test.ts`: "an upload can be refused on a connection that is no socket" and "a connection that is no socket can be written to after a hold". Both failed first.

**Cost.** On such a connection the middleware puts no limit of its own on the rest of a refused upload, as before UE10b's fix.
