# UJ5: in HTTP/2, a request that the TypeScript middleware cuts emits `close` twice

**Open.** We tried no fix.

**Found by** an outside test of [the fix for UH9](uh9-cut-upload-in-http2-looks-whole.md).

**How it shows.** A session expires during an upload, and a handler that counts open calls by `request.on("close")` goes to -1.

**Cause.** The middleware destroys the request, so that half of a body does not look whole. That emits `close`, and Node emits it again when the stream closes.

**Test.** "an upload that is cut in HTTP/2 closes once" is expected to fail.
