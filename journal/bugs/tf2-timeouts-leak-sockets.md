# TF2: each TypeScript admin call that timed out leaked a socket

**Fixed, and never released.** 60 calls to a paused keeper left 59 sockets open.

**Found by** an outside test of the fixes.

**The cause.** [CL15's fix](cl15-silent-connection.md) replaced the manager of connections, and so abandoned a handshake that was under way.

**The fix.** The client keeps its manager, and closes only a connection that was made.

**The test.** "calls that time out share one handshake", in admin.test.ts.

**The cost.** A handshake that goes silent is still waited for, as in 0.2.0.
