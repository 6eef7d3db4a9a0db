# PX10: one POST ran thousands of times at an HTTP/2 API

Fixed. The gate's proxy speaks only HTTP/1.1 to the API.

**Found by** an outside test of the connectors. An API reset a stream with `PROTOCOL_ERROR`, and ran that call about 2,000 times in 5 s.

**Cause.** The stock path copied Go's default transport, which takes up HTTP/2 over TLS and repeats such a call without bound.

**Fix.** `newTransport` allows only HTTP/1.1, as the fast path did. The call now runs once, and gets 502.

**Test.** `TestAnAPIThatOffersHTTP2IsCalledInHTTP1`. The API in all of the package's tests over TLS now offers HTTP/2.

**Cost.** An API that speaks nothing but HTTP/2 cannot be reached. Its plain calls already failed.
