# UE11: the TypeScript middleware answered 500 to every call in HTTP/2

**Fixed.**

**Found by** an outside test of the middlewares.

**How it showed.** Under `http2.createServer` on Node 20.20, a good key got 500.

**Cause.** A request in HTTP/2 has no `headersDistinct`, and its `rawHeaders` cannot be assigned. No test had made such a call.

**Fix.** The headers are built from `rawHeaders`, which is edited in place. Letting the calls in needed four more changes:

- The host is `:authority`, and a `Host` that differs from it gets 400.
- A call can have a body with no header that says so, and is then no preflight.
- Node calls a request complete only once it has been read, so the stream's state says whether the body has come. Otherwise a revocation would cut an awaited answer.
- A stream is cut with an error. `destroy()` alone sends `NO_ERROR`.

**Tests.** In `alone.test.ts`: "a call in HTTP/2 is decided, and its handler gets no forged header" and "a revocation spares the awaited answer to a … in HTTP/2, and visibly cuts a long one".

**Cost.** It caused [UH9](uh9-cut-upload-in-http2-looks-whole.md), which is fixed.
