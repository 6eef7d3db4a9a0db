# PX13: behind HAProxy, large gRPC calls fail or run twice

Open.

**Found by** an outside test of the connectors.

**How it shows.** With 16 unary calls at a time, of up to 60 KB each way, about 30% fail. The API also gets about 40 repeats for each 100 calls. At 300 KB the connection hangs.

**Cause.** HAProxy 2.6.12 breaks off streams, and says `REFUSED_STREAM` of some that the API has begun, which grpc-go then sends again. A bare config fails 3%, and our `tune.bufsize` makes it ten times worse.

**Suggested fix.** Set `tune.h2.initial-window-size 16000`. The tester saw no failure with that at 60 KB, and 0.5% at 300 KB, so it is not a whole cure.

**Test.** `TestLargeGRPCCallsAtOnceEachRunOnce`, expected to fail. The fault is a race, so the test may pass.
