# PX13: behind HAProxy, large gRPC calls fail or run twice

Avoided: the config refuses gRPC.

**Found by** an outside test of the connectors.

**How it showed.** With 16 unary calls at a time, of up to 60 KB each way, about 30% fail. The API also gets about 40 repeats for each 100 calls. At 300 KB the connection hangs.

**Cause.** HAProxy 2.6.12 breaks off streams, and says `REFUSED_STREAM` of some that the API has begun, which grpc-go then sends again. A bare config fails 3%, and our `tune.bufsize` makes it ten times worse.

**Fix.** The config answers gRPC with `UNIMPLEMENTED`, and says why, before any gate is asked.

**What failed.** We hoped to require a later release. Debian's 3.0.11 passed this bug's test, but `TestProxiesCarryGRPC` hung there, for a reason that we did not find.

**Test.** `TestLargeGRPCCallsAtOnceEachRunOnce` now wants the refusal.

**Cost.** gRPC needs another proxy.
