# CL1 and CL16: a keeper's GOAWAY ended a Node server

Fixed.

**Found by** an outside test of the clients. A portal died of an uncaught error when a keeper stopped cleanly (CL1), or closed an idle connection (CL16).

**Cause.** connect-node destroys an idle connection with an error, which Node raises later. A call in between removes the last listener.

**Fix.** `Connections` in admin.ts keeps a listener on each connection, at no cost. The newest connect-node needs Node 22, so we did not take it.

**Test.** "an admin call just after a keeper's GOAWAY raises no uncaught error", which failed with the same error.
