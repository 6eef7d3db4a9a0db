# TB6: the proxy cut quiet streams past about 5,100

Fixed, and never released.

**Found by** an outside test of the fixes. Of 6,000 quiet event streams 887 were cut, with the gate at 239 MiB. 0.2.0 cut none.

**Cause.** [The bound on the proxy's memory](one-key-fills-the-proxy.md) weighed every call as one that uploads and has trailers.
A lower weight alone would have been untrue, since a stream kept its largest buffers for life once it had carried a burst.

**Fix.** The rule is that each of `max_connections` can carry a quiet stream or a WebSocket, with 4 KiB of headers.

- A stream waits with a buffer of 4 KiB (proxy/pieces.go). The fast path and WebSockets borrow one of 1,024 large buffers while data moves, and go on with the small one if none is left.
- Each path has its own weight. On the stock path a body counts only until it is over, unless it had trailers.
- The budget rose from 1.25 GiB to 1.5, which is 96 KiB for each connection.

We measured a real gate with 9,000 open calls in the clear, each of which had got 64 KiB of its answer. The machine's limit on open files did not allow 16,384.

| Quiet calls, of which none was cut | Each |
|---|---|
| The fast path | 56 KiB, from 168 |
| That, after a body of 15 KB | 76 KiB |
| The stock path | 76 KiB |
| That, after a body of 40 KB | 88 KiB |
| WebSockets | 71 KiB |
| Those, with a cookie of 3.9 KB | 83 KiB |

| Heavy calls, with about 32 KB of head | The gate's peak before | After |
|---|---|---|
| And no body | 1,144 MiB | 1,592 MiB |
| And an unfinished body | 1,448 MiB | 1,755 MiB |
| And 970 trailers | 1,967 MiB | 1,870 MiB |

**What failed on the way.** We first weighed the stock path at 64 KiB, to keep the budget. The measurements were above that.

**Tests.** `TestEveryConnectionCanCarryAQuietStreamButNotAHeavyCall`, whose quiet cases failed before, and `TestAStreamHasALargePieceOnlyWhileItIsBusyAndOneIsLeft`.

**Cost.** `httputil` keeps one buffer for a whole answer, so the stock path always copies in 4 KiB. One download on loopback fell from about 1,270 MiB/s to 480 (two runs each, on a busy machine). The fast path stayed at about 1,400.
Calls that are heavier than the rule allows still fill the budget early. By their weights, that takes about 14,000 of the longest calls on the fast path, or 5,800 chunked uploads. The weights still leave out TLS and idle connections.
