# UH2: behind a writer that holds answers back, a handler's 402 arrived as a 200

**Fixed.** No release had it.

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** An ETag wrapper outside the Go middleware kept the status and the body back. It had `Unwrap`, and on purpose no `Flush`. The handler wrote 402, and flushed if its writer was an `http.Flusher`. The caller got `200 card declined`.

**Cause.** The first fix for [UE1](ue1-socket-behind-a-logger.md) offered the handler a `Flush` that went through `Unwrap`, past the wrapper, so net/http sent its default status. That `Flush` also hid errors from `http.ResponseController`, and the writer lost its `CloseNotify`.

**Fix.** The handler has `Flush`, `Hijack` and `CloseNotify` just if the outer writer has them. The hooks for hidden methods are on a writer that only `Unwrap` reaches.

**Tests.** `TestAHandlersOptionalFlushDoesNotPassAWriterThatHoldsBack`, `TestAHandlerIsOfferedWhatTheOuterWriterHas` and `TestAFailedFlushIsToldBehindALogger` failed before.

**Cost.** None beyond UE1's.
