# PX1: HAProxy invites the repeat of a call that the API dropped

Open.

**Found by** an outside test of the connectors.

**How it shows.** The API does the work and closes with no answer. On a kept connection the client gets a silent close, and not 502. One `POST` with an `Idempotency-Key`, from Go's client with 20 idle connections, ran 21 times.

**Cause.** HAProxy closes in silence if the call was not the first on the client's connection. That is inferred from how it behaves.

**Suggested fix.** Pass calls through an inner listener with `option http-server-close`. That gave the tester 502, but is not in our config, and meets [PX15](px15-full-haproxy.md). The option alone did not help, nor did `http-reuse never`.

**Test.** `TestADroppedCallGets502OnAKeptConnection`, expected to fail.
