# TC2: a call with a stray byte behind it outlived its caller

Fixed.

**Found by** an outside test of the clients. 600 callers that had left still held about 590 connections to the API, with `max_connections` at 100.

**Cause.** The proxy stopped watching a caller once any byte was unread.

**Fix.** It reads ahead until its buffer is full. A caller who fills it, or who sends more after a call that only `net/http` can frame, is still not watched. Its call [counts against the bounds](one-key-fills-the-proxy.md), and ends when it is cut.

**Test.** `TestACallEndsWithItsCallerThoughMoreBytesFollowIt`.

**Cost.** A caller who pipelines and then closes its sending half is taken to have left, as one with a single call was.
