# UH9: in HTTP/2, an upload that the TypeScript middleware cut looked whole to its handler

**Fixed.** It came with the fix of [UE11](ue11-middleware-in-http2.md), before which no call in HTTP/2 got through. No release had it.

**Found by** an outside test of the fixes to the middlewares.

**How it showed.** A session expired during a PUT of 100 rows. The handler got `end`, and saved 40.

**Cause.** The middleware destroyed the call's stream. Node's compatibility layer does not pass a stream's error on to the request, and ends the request when the stream closes.

**Fix.** If the call has a body that has not been read to its end, the request is destroyed first, with an error. As in HTTP/1, a handler need not listen for that. The same handler now gets the error, and saves nothing.

**Test.** "an upload that is cut in HTTP/2 does not end, for a handler …", with and without an error listener, in `alone.test.ts`. Both failed first.

**Cost.** By Node's source, such a request emits `close` twice, as does any in HTTP/2 that is destroyed. Its `complete` is still true, so a handler must go by `end`.
