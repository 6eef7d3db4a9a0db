# UH4: behind a simple gzip wrapper, a refusal had a wrong length

**Fixed**, by undoing the fix for [UE10](ue10-refused-upload-at-a-middleware.md). No release had it.

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** The wrapper outside the Go middleware compressed the answer and left its `Content-Length`. A refused POST of 100 bytes ended in a transport error if it was chunked or came through nginx.

**Cause.** The middleware set the length of the uncompressed refusal, so that the refusal would be whole while it dropped the body.

**Fix.** It sets no length, and drops no body.

**Test.** `TestARefusalBehindACompressorIsWholeAndWaitsForNoUpload` failed before.

**Cost.** UE10 is open again.
