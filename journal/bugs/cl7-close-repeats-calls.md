# CL7: closing the TypeScript client sent its calls again

Fixed.

**Found by** an outside test of the clients. 100 calls that were in flight at `close()` were charged 200.

**Cause.** `exchange` took the reset of its own sockets for an idle connection that the gate had closed, and a destroyed agent still dials.

**Fix.** A closed client begins no request. That costs nothing.

**Test.** "closing the client fails its calls, and sends none again".
