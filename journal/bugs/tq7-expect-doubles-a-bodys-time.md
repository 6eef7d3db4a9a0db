# TQ7: behind HAProxy, `Expect` doubles the time for a body

**Fixed.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** A body of 3 bytes reached the API 110 s after its head, and 108 s after its key's revocation.

**Cause.** HAProxy waits 60 s for the first byte, and our filter then starts another 60 s.

**Fix.** The config notes when the call was allowed, and the filter's first 60 s run from then.

**Test.** `TestHAProxyCountsTheWaitForAnExpectedBody`.
