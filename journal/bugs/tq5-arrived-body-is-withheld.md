# TQ5: the Go middleware withholds a body that had arrived

**Fixed for a body of up to 64 KiB.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** A body had arrived whole, and the handler read it only after the call's JWT or session had expired. The read failed.

**Cause.** The middleware went by when a body was read, and not by when it came.

**Fix.** At a call's first verification, if the handler is not reading, the middleware reads up to 64 KiB ahead of it (`client/body.go`). The handler gets what came before the cut, whenever it asks.

**Tests.** `TestABodyIsJudgedByWhenItCame`. `TestALongBodyThatHadComeIsNotWithheld` and `TestABegunStreamThatHadComeIsNotWithheld` are expected to fail.

**Cost.** A call that has left its body unread for half a second holds 64 KiB, and that one verification may come 50 ms later.

**What is left.** A longer body, one behind `Expect`, or [a stream that its handler has begun](ub3-read-ahead-meets-the-handler.md), still counts as arriving when it is read. To read more would let callers fill the server's memory, and to read behind `Expect` would accept the body in the handler's place.
