# PX1: HAProxy invites the repeat of a call that the API dropped

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** The API does the work and closes with no answer. On a kept connection the client gets a silent close, and not 502. One `POST` with an `Idempotency-Key`, from Go's client with 20 idle connections, ran 21 times.

**Cause.** HAProxy closes in silence if the call was not the first on the client's connection. That is inferred from how it behaves.

**Fix.** Each call goes through an inner listener on a connection of its own, where it is the first, and so gets 502. No connection to the API is shared any more, so [one caller cannot get another's answer](px14-anothers-answer.md) either.

**Tests.** `TestADroppedCallGets502OnAKeptConnection` and `TestOddCallsAtEveryFront`.

**Cost.** Two new connections for each call, which we did not time.
