# UE10: behind the middlewares, a refused upload gets a reset

**Open. A fix was tried and undone.** This page is about Go. Express has its own, UE10b.

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** Python's urllib sent 10 MB under a forbid, and got a reset in 10 of 10 tries, behind Go and Express. It got 403 for 100 bytes, and [at the gate's proxy](px8-refused-upload-gets-a-reset.md).

**Cause.** The middleware answers, and the server closes the connection with the body unread.

**What was tried.** Where net/http would not drop the body itself, the middleware turned on full duplex, sent the refusal with a `Content-Length`, flushed it, and dropped what came for up to 10 s. That mended a server with no other wrapper. But a middleware cannot finish an answer while a writer further out still has a part of it:

- Behind a compressor or a logger, a refusal took up to 10.1 s in place of under 1 s, and with a `WriteTimeout` it was lost ([UH3](uh3-refusal-is-late-behind-a-wrapper.md)).
- Behind a simple gzip wrapper, the length was wrong even for a body of 100 bytes ([UH4](uh4-refusal-has-a-wrong-length.md)).
- A first version flushed through `Unwrap`, which would send a 200 past a writer that holds the status back.
- Behind a writer with no `Unwrap`, full duplex could not be turned on, and 10 MB still got a reset ([UH5](uh5-writer-without-unwrap.md)).

Those harm more programs than the reset, which any Go handler that answers early causes too. So the fix was undone. A caller can avoid the reset with `Expect: 100-continue`.

**Test.** `TestARefusedUploadGetsItsRefusalFromTheMiddleware` is expected to fail.
