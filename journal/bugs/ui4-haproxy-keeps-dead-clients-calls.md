# UI4: behind HAProxy, dead clients' gRPC calls kept their places

**Fixed.**

**Found by** an outside test of [the fix for UE7](ue7-haproxy-ends-a-client-stream.md).

**How it showed.** Clients exited during 1,300 quiet streams. Every tenant got 503, and still did three minutes later. Before UE7's fix that lasted a minute.

**Cause.** Once a request is whole, HAProxy takes its client's close for a half-close, and waits for `timeout server`.

**Fix.** `option abortonclose` in `api_grpc`. Another tenant then got 200 after 2 s.

**Test.** `TestHAProxyLetsGoOfAGRPCCallThatItsClientHasLeft` failed before.

**Cost.** None that we saw.
