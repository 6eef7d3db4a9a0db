# T24: the gate's proxy and Caddy dropped a part of an upload if the answer began early

**Fixed,** in the gate and in the shipped configs of Caddy and Traefik. Behind nginx such an upload can stall, but is never taken for whole.

**Found by** a tester of the fixes to the proxies, on real processes with no fault.

**How it showed.** An API wrote a first line of its answer, and then read a chunked upload of 1,000,000 bytes. Through the gate's proxy it saw a complete body of as few as 737,855 bytes in seven calls of ten, and through Caddy in ten.
With plain small `POST`s, the gate cut 2 answers of 7,500 short, and Caddy 3 of 4,500. nginx and HAProxy were right.

**The cause.** When Go's HTTP/1 server writes an answer's headers, it throws away up to 256 KB of the request's body, and closes it. The proxy was still reading from that body.

**The fix** is to tell the server not to. It then no longer makes sure that a body is over before the next call, so an answer that begins before the body has ended closes the connection.
`TestAnUploadStaysWholeIfTheAnswerBeginsEarly` failed before, and `TestAConnectionEndsWithAnAnswerThatCameBeforeTheBody` guards the rest.

A second tester found that a call which failed before it was rewritten kept its connection, so the rest of its body could be read as a new call. That call was still checked. It is mended, and is a case of the second test. That tester's 30 uploads and 6,000 small calls through the gate were all whole.

**The cost.** A caller must connect again after such an answer.

**Caddy and Traefik.** Both are built on Go's server, and Traefik 3.7 lost bytes in nine of the test's ten cases. One Caddyfile must load in 2.6 and in 2.11.

| Option | Result |
|---|---|
| `enable_full_duplex` | It works in 2.11. Caddy 2.6 refuses it, and it is a global option, which a file that is imported cannot set. |
| `buffer_requests` | It kept 20 uploads of 20 whole in 2.6. But it holds each in memory, and passed on one that ended in a broken chunk as if it were complete. |
| Traefik's `buffering` | It holds back answers too, which would break event streams. |
| `Connection: close` on the answer | Go throws nothing away from a connection that is about to end. It works in all three, and streams. But each `POST` would cost a handshake. |
| **Read a body of under 100 KB first, and close after any other** | Chosen. The API can tell a short body that broke by its `Content-Length`. |

Neither config can see that a body is chunked, so it cannot tell a chunked `GET` from a plain one, whose connection must stay open. Caddy reads one byte and answers 411 if there is one. Traefik reads up to 100 KB.
Traefik's rules cannot see the protocol either, so it asks to close an HTTP/2 connection too after a long upload, which needs no such help.

Two things failed on the way. Reading Caddy's `{http.request.body}` after the check took the body from the API, since the handlers then have a copy of the request. And Caddy 2.6 treats each `handle` inside a `route` as if it stood alone, so every answer closed its connection.

**nginx** stops sending a body once the answer's head has come. The bodies in the test fit a socket's buffers and arrive whole. With 20 MB, both 1.22 and 1.31 left the API waiting for the rest of its `Content-Length`. Of those 20 MB the API got about 4, which is what the sockets hold, and so under nginx's default bound of 1 MB it takes small buffers.
It was the same in both versions with `proxy_buffering off`, with `proxy_request_buffering off`, with both and `proxy_ignore_client_abort`, and with `sendfile`. Neither version has a setting for that socket's buffer.

`TestProxiesKeepAnUploadWholeIfTheAnswerBeginsEarly` compares the bytes through every proxy, and `TestProxiesPassOnNoBrokenUploadAsWhole` guards the reading.

**The test of what is open.** `TestNginxPassesOnALargeUploadThoughTheAnswerBeginsEarly`, in `e2e`, is expected to fail. It may pass, if nginx stalls and sends all before it sees the answer.
