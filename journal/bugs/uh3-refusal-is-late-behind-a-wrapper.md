# UH3: behind a compressor or a logger, the refusal of an upload was late or lost

**Fixed**, by undoing the fix for [UE10](ue10-refused-upload-at-a-middleware.md). No release had it.

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** An unknown key sent an upload to the Go middleware.

| Outside the middleware | Caller | Before that fix | With it |
|---|---|---|---|
| gorilla's `CompressHandler` | 30 MB through nginx | 401 in 0.3 s | 401 in 10.1 s |
| the same | 900 kB at 100 kB/s | 401 in 0.7 s | 401 in 8.8 s |
| the same, with a `WriteTimeout` of 5 s | the same | 401 in 0.7 s | cut short |
| a logger with only `Unwrap`, and that timeout | the same | 401 in 0.7 s | no answer |

**Cause.** The middleware dropped the rest of the body before it returned. A compressor ends its stream only after that return, and nginx stops sending once it has the head, so each waited for the other.

**Fix.** The middleware returns as soon as it has written a refusal. A shorter wait was not tried: it would still delay refusals behind such writers.

**Test.** `TestARefusalBehindACompressorIsWholeAndWaitsForNoUpload` failed before.

**Cost.** UE10 is open again.
