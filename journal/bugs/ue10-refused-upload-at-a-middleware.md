# UE10: behind the middlewares, a refused upload gets a reset

**Fixed.** This page is about Go. Express has its own, UE10b.

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** Python's urllib sent 10 MB under a forbid, and got a reset in 10 of 10 tries, behind Go and Express. It got 403 for 100 bytes, and [at the gate's proxy](px8-refused-upload-gets-a-reset.md).

**Cause.** The middleware answered, and the server closed the connection with the body unread.

**Fix.** Where net/http would not drop the body itself, the Go middleware sends the whole refusal, and then drops what comes for up to 10 s, or the server's `ReadTimeout` if that is shorter (`client/refusal.go`). A caller that sent `Expect` is not waited for.

**Test.** `TestARefusedUploadGetsItsRefusalFromTheMiddleware` failed before.

**Cost.** A refused caller can hold a connection and send for that long. A refused chunked call is the last on its connection.
Behind a writer with no `Flush` of its own, the refusal is sent only after the body or that time, since a flush through `Unwrap` could pass a writer that holds the status back.
