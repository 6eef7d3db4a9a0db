# UE10b: behind the Express middleware, a refused upload got a reset

**Fixed.** UE10 is the same bug in Go.

**Found by** an outside test of the middlewares.

**How it showed.** Python's urllib got a reset in place of the 403 for 10 of 10 uploads of 10 MB.

**Cause.** After the answer to a call with `Connection: close`, Node closes the socket with the body unread. On a connection that is kept, it drops the body by itself.

**Fix.** As [at the gate's proxy](px8-refused-upload-gets-a-reset.md), the middleware closes its sending half, and drops the rest of the body for up to 10 s. All 10 uploads now get the 403.

**Tests.** In `alone.test.ts`: "a caller that sends all of a refused upload before it reads gets the refusal" and "a refused upload that never ends loses its connection".

**Cost.** A refused caller can keep its connection for 10 s more. An upload that takes longer still gets a reset.
