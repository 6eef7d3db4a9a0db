# PX13: behind HAProxy, large gRPC calls fail or run twice

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** With 16 unary calls at a time, of up to 60 KB each way, about 30% fail. The API also gets about 40 repeats for each 100 calls. At 300 KB the connection hangs.

**Cause.** HAProxy 2.6.12 breaks off streams, and says `REFUSED_STREAM` of some that the API has begun, which grpc-go then sends again. A bare config fails 3%, and our `tune.bufsize` makes it ten times worse.

**Fix.** With `max-reuse 0`, each call has its own connection to the API, and the fault does not show. We found that by trial, and did not read HAProxy's source.

**What failed.** We hoped to require a later release. Debian's 3.0.11 passed this bug's test, but `TestProxiesCarryGRPC` hung there, for a reason that we did not find. We then refused all gRPC, [which was needless](tl7-configs-refuse-too-much.md).

**Test.** `TestLargeGRPCCallsAtOnceEachRunOnce`.

**Cost.** A connection for each gRPC call, which was not timed.
