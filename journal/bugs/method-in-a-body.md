# `_method` in a body passed a forbid

**Partly fixed at the gate's proxy and in both middlewares. Open behind other proxies.**

**Found by** a review of [the fix for spellings](ev16a-head-passes-a-forbid.md).

**How it showed.** A `POST` whose form had `_method=DELETE` reached the API past a forbid on `DELETE`.

**Cause.** A call was decided on its head.

**Fix.** The gate's proxy and the Go middleware read [the fields](tv1-mentioned-method-is-refused.md) of a form or of JSON as it passes (`api/reply/bodymethod.go`), and add what they find to the query that is judged. A short body is searched before the check. In a longer one, the piece that names a method waits until the call has been judged again.
The Express middleware searches nothing, since it can see the very moment at which a handler changes the method, and fails that handler.

**Tests.** `TestAMethodInABodyDoesNotPassAForbid`, `TestAMethodInABodyIsDecided`, and "a later handler cannot take a POST for a method that was not decided".

**Cost.** Each byte of such a body is read once more, which we did not time. The Go middleware waits up to 250 ms for a short body, and charges twice for a long one that names a method. An Express app with `method-override` for bodies must put our middleware after it.

**What is left.** Other proxies send a gate only the head, which is the same with and without the field. To refuse one a gate would have to refuse every form that is posted where any method is forbidden.
nginx's `auth_request` cannot send a body. HAProxy's script and Traefik's plugin could search one, which we did not try. A compressed body is not searched, and at the gate's proxy a long one is charged only as a `POST`.

**Compressed bodies: an attempt that was undone.** Commit 31de5772 inflated `gzip` and `deflate` and searched them. To keep a bomb cheap it stopped at 64 KiB, and decided any longer body, or one in Brotli or zstd, for every method.
That refused ordinary large uploads wherever any method is not allowed, which is most policies. To let those through unsearched would have left the hole to anybody who pads a body.
The hole needs an API that both inflates bodies and takes its method from them, so we judged the refusals worse. `TestAMethodInACompressedBodyDoesNotPassAForbid` is expected to fail.
