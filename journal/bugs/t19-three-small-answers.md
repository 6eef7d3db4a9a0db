# T19: three small wrong answers

**One is fixed, one is fixed for cookies, and one is open.**

**Found by** a tester of the clients and the proxies, on real processes.

## A stopping gate seemed too old

**Fixed.** While the only gate stopped cleanly, about 25 of 200 calls of the Go client's `StartSession` said that it "is too old to change sessions over the stream". That breaks D47.
A stopping stream answered `stale` with no `detail`, which is how the client knows an old gate. It now gives one to every call that is not a check, so the client returns a `Refusal` and rests the gate.
`TestAStoppingStreamTurnsNewCallsAwayAtOnce` now asks for a session too, and failed before. It costs a few bytes in each such answer.

## Caddy and large headers

**Fixed for cookies.** Caddy answered 400 to a good call with 18 KB of cookies, which breaks D60. It sent the gate all of the client's headers, and a gate takes 16 KiB.
It now leaves out `Cookie`, which no gate reads. The API still gets it, so this costs nothing. `TestCaddyPassesACallWithLargeCookies` failed before.

**Open for other headers.** nginx and HAProxy send the gate only the headers that it reads. Caddy's `header_up` names the headers to remove, and to rebuild the wanted ones from placeholders would join a repeated header, which the gate must see to refuse.
So the Caddyfile says where to name another large header. `TestCaddyPassesACallWithOtherLargeHeaders` shows it.

## A bucket's t in the Go middleware

**Open.** For a token bucket, the Go middleware wrote `t=3600` in `RateLimit` where the gate and the TypeScript middleware wrote `t=1`. [Q15](q15-bucket-header.md) left that, and the known issues now list it.
The batch stream does not carry the time until a bucket gains a call. The client cannot work it out, since an answer does not say whether a window is a bucket's.
The fix is a new field in `CheckWindow`. That changes the public protocol, and no data is at stake, so it is left. `TestABucketsHeadersAreTheSameAfterTheStream` shows it.
