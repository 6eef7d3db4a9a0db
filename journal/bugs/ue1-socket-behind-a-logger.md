# UE1: behind a logger, a WebSocket outlives a revocation

**Fixed.**

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** A logger outside the Go middleware wrapped the writer as net/http advises, with `Unwrap` and no `Hijack`. After a revocation, a socket through `httputil.ReverseProxy` carried messages until the test ended, 15 s later. Without the logger it closed in 0.4 s.

**Cause.** The middleware hooked only the methods that the writer had itself. `http.ResponseController` unwrapped past the hooks to the server's `Hijack`. It did so for `Flush` too, so a stream that had sent only its headers counted as not begun.

**Fix.** If a writer has either method only through `Unwrap`, the middleware puts its hooks on that way too (`underlay`, in `client/writers.go`). A first fix gave the handler both methods outright, and caused [UH2](uh2-flush-passes-a-holding-writer.md).

**Tests.** `TestASocketIsCutBehindALogger` and `TestAStreamThatOnlyFlushedIsCutBehindALogger` failed before.

**Cost.** Behind such a writer, the handler is not offered the writer's `ReadFrom` or `Push`.
