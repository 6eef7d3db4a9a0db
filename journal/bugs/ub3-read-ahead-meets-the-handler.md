# UB3: the Go middleware's reading ahead broke slow handlers

**Partly fixed.**

**Found by** an outside test of [TQ5's fix](tq5-arrived-body-is-withheld.md).

**How it showed.** A handler that set a deadline for each read of a stream, and worked for longer between them, got a timeout. One that hijacked a `POST` after half a second found its body gone.

**Cause.** The middleware read while the handler did not. Its read met the handler's old deadline, and `Hijack` is not given what it has read.

**Fix.** A body of unknown length is left to a handler that has begun it. The hijack is still open: what was read ahead has lost its framing, and a read may be in progress.

**Test.** `TestAStreamThatItsHandlerHasBegunIsNotReadAhead` failed before. `TestALateHijackFindsTheBody` is expected to fail. `TestABegunStreamThatHadComeIsNotWithheld` shows the cost, and is expected to fail too.

**Cost.** The rest of such a stream counts as arriving when it is read.
