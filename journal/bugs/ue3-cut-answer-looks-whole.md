# UE3: an answer that the Express middleware cut looked whole behind nginx

**Fixed over TCP. Open on a Unix socket.** The Go middleware had the same bug, UE3b.

**Found by** an outside test of the middlewares.

**How it showed.** A session expired during an export of 200 rows. Behind nginx 1.22 with a bare `proxy_pass`, about 60 rows arrived as a whole 200.

**Cause.** That nginx speaks HTTP/1.0, where an answer with no length ends with its connection, and `socket.destroy()` sends a FIN. [PX5](px5-cut-answer-looks-whole.md) was the same at the gate's proxy.

**Fix.** To cut an answer that is not in chunks, the middleware resets the TCP connection, also under TLS. The same export now fails visibly.

**Test.** "an answer that is cut in HTTP/1.0 does not look whole", in `alone.test.ts`. By hand under TLS, a Python client saw a reset in 1,000 of 1,000 cuts. A Node client saw a plain end in 1 of 100, probably since libuv takes a reset that comes with the last bytes for one.

**Cost.** A reset may lose bytes that were sent before it.

**What is left.** Node cannot reset a Unix socket. To leave the connection open and silent would hold it until the proxy's timeout, and we did not try that. `proxy_http_version 1.1` avoids the bug. "… on a Unix socket" is expected to fail.
