# OC1: the gate's proxy ends a broken answer properly

Fixed, and never released.

**Found by** a probe that was written for the tests of open bugs.

**How it shows.** The API dies in the middle of a chunked answer, and a caller in HTTP/1.1 gets the first half as a whole 200. It takes a call on the stock path, such as a `POST` of 100 KB. It showed on real processes, and does not in 0.2.0.

**Cause.** [The bound on the proxy's memory](one-key-fills-the-proxy.md) made `ConnContext`, in proxy/loan.go, drop the server's context. `httputil.ReverseProxy` aborts an answer only if it finds `http.ServerContextKey` there.

**Fix.** `ConnContext` puts the server there. It costs one allocation for each loan.

**Test.** `TestABrokenAnswerDoesNotLookWhole`, whose case of the stock path failed before.
