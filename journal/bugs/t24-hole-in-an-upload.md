# T24: the gate's proxy and Caddy dropped a part of an upload if the answer began early

**Fixed in the gate, and open for Caddy.**

**Found by** a tester of the fixes to the proxies, on real processes with no fault.

**How it showed.** An API wrote a first line of its answer, and then read a chunked upload of 1,000,000 bytes. Through the gate's proxy it saw a complete body of as few as 737,855 bytes in seven calls of ten, and through Caddy in ten.
With plain small `POST`s, the gate cut 2 answers of 7,500 short, and Caddy 3 of 4,500. nginx and HAProxy were right.

**The cause.** When Go's HTTP/1 server writes an answer's headers, it throws away up to 256 KB of the request's body, and closes it. The proxy was still reading from that body.

**The fix** is to tell the server not to. It then no longer makes sure that a body is over before the next call, so an answer that begins before the body has ended closes the connection.
`TestAnUploadStaysWholeIfTheAnswerBeginsEarly` failed before, and `TestAConnectionEndsWithAnAnswerThatCameBeforeTheBody` guards the rest.

A second tester found that a call which failed before it was rewritten kept its connection, so the rest of its body could be read as a new call. That call was still checked. It is mended, and is a case of the second test. That tester's 30 uploads and 6,000 small calls through the gate were all whole.

**The cost.** A caller must connect again after such an answer.

**Caddy.** Version 2.6, which we test with, has no such setting. We tried `buffer_requests`, which kept 20 uploads of 20 whole. But it holds each in memory, and it passed on an upload that ended in a broken chunk as if it were complete. So we left it out.
Later versions have the server option `enable_full_duplex`, which we have not tried. `TestCaddyKeepsAnUploadWholeIfTheAnswerBeginsEarly` is expected to fail.
