# UH5: behind a writer with no `Unwrap`, a cut answer looks whole

**Open.**

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** A logger outside the Go middleware embedded `http.ResponseWriter` and passed on only `Flush`. Through nginx with a bare `proxy_pass`, an export that a session's expiry cut arrived as a whole 200 with 40 of 100 rows. A refused upload of 10 MB got a reset, even with the fix for [UE10](ue10-refused-upload-at-a-middleware.md) that has since been undone.

**Cause.** The fix for [UE3b](ue3b-cut-go-answer-looks-whole.md) hijacks the connection to reset it, and such a writer gives no way to it.

**No fix was tried.** The server would have to hand over its connections, through `ConnContext`. Give the writer an `Unwrap`, or have the proxy speak HTTP/1.1.

**Test.** `TestACutAnswerDoesNotLookWholeBehindAWriterWithNoUnwrap` is expected to fail.
