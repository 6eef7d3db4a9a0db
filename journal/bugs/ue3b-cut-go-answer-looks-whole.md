# UE3b: an answer that the Go middleware cuts looks whole behind nginx

**Fixed over TCP.**

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** A session expired during an export of 200 rows. Through nginx with a bare `proxy_pass`, about 60 rows arrived as a whole 200.

**Cause.** nginx spoke HTTP/1.0, in which an answer with no length ends with its connection. net/http answers `ErrAbortHandler` with a plain close. [PX5's reset](px5-cut-answer-looks-whole.md) was only in the gate's proxy.

**Fix.** When the handler of such an answer returns or aborts after a cut, the middleware hijacks the connection and resets it.
A hijack alone would not do: the cut ended a write in progress by a deadline, and net/http closes the connection itself when a write fails. So these answers get a deadline only 5 s after the cut, and are written in pieces of 32 KiB, none of which begins after the cut.

**Test.** `TestACutAnswerDoesNotLookWholeInHTTP10` failed before in all three cases.

**Cost.** A handler that is blocked in writing such an answer stays so for up to 5 s more, and its caller may get the rest of one piece. At first there was no deadline, which caused [UH7](uh7-handler-is-held-in-http-10.md).

**What is left.** A Unix socket has no reset, and a listener's wrapper with neither `SetLinger` nor `NetConn` hides it. There the proxy must speak HTTP/1.1. `TestACutAnswerDoesNotLookWholeOnAHiddenSocket` is expected to fail.
A writer further out with neither `Unwrap` nor `Hijack` hides the socket too ([UH5](uh5-writer-without-unwrap.md)). And a caller that blocks a write for those 5 s gets a plain close.
