# TC9: a preflight carried an unchecked credential to the API

Fixed.

**Found by** an outside test of the clients. `OPTIONS` with the CORS headers and `Authorization: Token REVOKED` got 200.

**Cause.** The gate and the Go middleware asked only whether they had found a key.

**Fix.** A call with any credential is no preflight.

**Test.** `TestACallWithACredentialOfAnySchemeIsNoPreflight` and `TestMiddlewareTakesNoCallWithACredentialForAPreflight`.

**Cost.** None for browsers, which send no credential with a preflight.
