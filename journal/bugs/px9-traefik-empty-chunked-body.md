# PX9: Traefik fails a call with an empty chunked body

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** An allowed `GET` or `DELETE` with an empty chunked body gets 500, and never reaches the API. So does such a request for a session.

**Cause.** The `retry` middleware of `read-first` and `next-gate` fails to buffer an empty body of unknown length. That is inferred from how it behaves.

**Fix.** The plugin turns an empty chunked body into none before `retry` sees it.

**Tests.** `TestAnEmptyChunkedBodyPassesAProxy` and `TestOddCallsAtEveryFront`.
