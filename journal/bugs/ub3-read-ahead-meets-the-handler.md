# UB3: the Go middleware's reading ahead broke slow handlers

**Partly fixed.**

**Found by** an outside test of [TQ5's fix](tq5-arrived-body-is-withheld.md).

**How it showed.** A handler that set a deadline for each read of a stream, and worked for longer between them, got a timeout. One that hijacked a `POST` after half a second found its body gone.

**Cause.** The middleware read while the handler did not. Its read met the handler's old deadline, and `Hijack` is not given what it has read.

**Fix.** A body of unknown length is left to a handler that has begun it. The hijack is still open: what was read ahead has lost its framing, and a read may be in progress. A hijack that comes just as the reading begins is a data race on the server's buffer, which the race detector has shown.

**Test.** `TestAStreamThatItsHandlerHasBegunIsNotReadAhead` failed before. `TestALateHijackFindsTheBody` is expected to fail. It hijacks once the body has been read, and not after a set time: with a stall of 3.5 s, the bug did not show in three runs of six. `TestABegunStreamThatHadComeIsNotWithheld` shows the cost, and is expected to fail too.

**Cost.** The rest of such a stream counts as arriving when it is read.
