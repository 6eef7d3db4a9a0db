# UH7: in HTTP/1.0, a revocation did not free a handler whose caller does not read

**Fixed.** No release had it.

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** 8 s after `key revoke --wait`, a Go handler was still blocked in `Write`. In HTTP/1.1 it had returned. So the holder of a stolen key could keep handlers, unless the server had a `WriteTimeout`.

**Cause.** The fix for [UE3b](ue3b-cut-go-answer-looks-whole.md) set no write deadline on an answer that ends with its connection, since net/http answers a failed write with a plain close.

**Fix.** Such an answer gets a deadline 5 s after the cut. UE3b's fix stays, since a part of an answer that looks whole is worse than that wait.

**Test.** `TestARevocationFreesAHandlerWhoseCallerDoesNotReadInHTTP10` failed before.

**Cost.** The handler is freed 5 s later than in HTTP/1.1. A caller that blocks the write for that long gets a plain close, as all did before UE3b's fix.
