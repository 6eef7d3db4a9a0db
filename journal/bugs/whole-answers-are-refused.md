# Some whole answers are refused by the shipped configs

**Open.**

**Found by** our own work on those configs, whose cost it is.

**How it shows.** An answer with no length to a call in HTTP/1.0 gets 502, though the API has run the call. [The manual](../../docs/proxies.md#what-is-refused) lists every such case.

**The cause.** If such an answer broke off, the proxy would make half of it look whole. Its config must decide before it knows.

**The fix.** None is known. A setting lifts the refusal, and takes that risk.

**The test.** `TestAWholeAnswerWithNoLengthReachesAnOldClient`, in `e2e`, is expected to fail. It has the case of HAProxy and HTTP/1.0.
