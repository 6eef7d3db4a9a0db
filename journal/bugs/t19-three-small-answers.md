# T19: three small wrong answers

**All three are fixed.**

**Found by** a tester of the clients and the proxies, on real processes.

## A stopping gate seemed too old

**Fixed.** While the only gate stopped cleanly, about 25 of 200 calls of the Go client's `StartSession` said that it "is too old to change sessions over the stream". That breaks D47.
A stopping stream answered `stale` with no `detail`, which is how the client knows an old gate. It now gives one to every call that is not a check, so the client returns a `Refusal` and rests the gate.
`TestAStoppingStreamTurnsNewCallsAwayAtOnce` now asks for a session too, and failed before. It costs a few bytes in each such answer.

## Caddy and large headers

**Fixed.** Caddy answered 400 to a good call with 18 KB of cookies, which breaks D60. It sent the gate all of the client's headers, and a gate takes 16 KiB.
It now leaves out `Cookie`, which no gate reads. The API still gets it, so this costs nothing.

nginx and HAProxy send the gate only the headers that it reads. Caddy's `header_up` can only name those to remove, and to rebuild the wanted ones from placeholders would join a repeated header, and turn a missing key into an empty one.
So the Caddyfile marks the headers that a gate reads with a leading space, and replaces every other value of over 128 bytes. Over a hundred short headers can still pass 16 KiB.
Raising the gate's bound would only have moved the edge, and costs memory on every connection. The case "large headers" of `TestProxies` failed before.

## A bucket's t in the Go middleware

**Fixed.** For a token bucket, the Go middleware wrote `t=3600` in `RateLimit` where the gate and the TypeScript middleware wrote `t=1`. The batch stream did not carry the time until a bucket gains a call.
`CheckWindow` now has `next_refill_seconds`, which an older client ignores. `TestABucketsHeadersAreTheSameAfterTheStream` failed before.
