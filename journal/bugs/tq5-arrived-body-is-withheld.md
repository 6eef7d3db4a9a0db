# TQ5: the Go middleware withholds a body that had arrived

**Open.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** A body had arrived whole, and the handler read it only after the call's JWT or session had expired. The read failed.

**Cause.** By reading, the middleware goes by when a body is read, and not by when it came.

**Fix and test.** None yet.
