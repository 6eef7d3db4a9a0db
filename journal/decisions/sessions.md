# Sessions are made in batches, with no goroutine for each

**The decision stands.** A request to start or end a session joins the gate's open batch and leaves no goroutine behind. When the keeper
confirms the batch, one goroutine answers all of its requests. The batch stream carries such requests among its checks, and the Go client uses that.

## The problem

Switching sessions off showed that each cost a gate about 200 µs, forty times what a check did. Almost none of it was the session's own work. Each
was an HTTP request with a goroutine, which slept until its batch was saved, woke, waited for the feed, and wrote its answer. A burst of 25,000 a second
woke hundreds of goroutines at a time, and checks queued behind them.

## The options

| Option | |
|---|---|
| A method of its own for sessions, beside the stream | It keeps the path of a check untouched. But its messages wake the gate by themselves, 500 times a second for a busy client. |
| **An action in the stream's calls** | Chosen. A session rides in a message that the gate is reading anyway. A check pays one comparison for it. |
| Answer before the session is saved | It would break the promise that an acknowledged change survives the loss of a region. |

A call with an action has no method or path. A gate from before this change therefore refuses it as malformed, and cannot mistake it for a check and allow it.

Over HTTP a handler can now leave a request open and finish it from another goroutine (`Exchange.Later`). What remains there is the kernel's read and write for each request.

A gate then sent a batch every 20 ms at most, in place of every 10, and [now does every 50](log-beat.md). That halves the entries that every keeper and gate must apply, and a session's p99 went from 305 to
313 ms. At 40 ms we estimate 15 µs less for each session. But that p99 has been 386 ms on separate machines, against a bar of 400.

## What it costs now

One cluster took 300,000 checks a second while new sessions were switched on and off every 4 s. The cost is the rise in all five gates' CPU time, divided by the
sessions, so it includes each gate's storing every session. These are single runs on 12 cores, with 100,000 keys but for the last row. Allow 10 µs either way at 5,500 a second.

| | At 5,500 a second | At 25,000 | The checks' p99.9 in each second of that burst | And in most seconds with no new sessions |
|---|---|---|---|---|
| 85b82f1, over HTTP | 135 µs | 56 µs | 2.7 to 9.7 ms | 1.0 to 1.9 ms |
| Now, over HTTP | 89 µs | 47 µs | 3.1 to 4.8 ms | 0.8 to 2.4 ms |
| Now, over the stream | 47 µs | 21 µs | 2.4 to 8.0 ms | 0.8 to 1.5 ms |
| The same, at full size | 47 µs | 21 µs | 2.5 to 4.9 ms | 0.9 to 1.5 ms |

The aim was 40 µs, a fifth of the 200 that was measured at 2M checks a second. We missed it, and by this table's own baseline the cost is a third. A burst also still
shows in the tail, though we have not separated the gate's part in that from the generator's, which makes a goroutine for each session on the same cores.

Most of what is left is for each batch and not for each session: waking to send it, waking for its answer, and five gates each applying it as a version of its own.
That is why a session costs less than half as much in a burst.

## What we had not thought of

Ending a session has no allowance, and on the stream one message can ask for it thousands of times. One tenant could so have taken all 16,384 places among the
sessions that wait. Those places now go by tenant, as the places of waiting checks do.

## When a session is refused

This adds to [the manual](../../docs/checks.md), and is true of 0.2.0.

- **429 `limit_reached`.** At each gate a tenant may start `sessions_per_second`, a second's worth at once. Of sessions that last over an hour, it may hold an hour's worth, which is 3.6M by default.
  Once the cluster holds half of `max_sessions`, both allowances shrink with the room that is left. A session counts for up to two minutes after it expires, and a start counts twice if the gate had to resend it.
- **503 `overloaded`.** Too many of the tenant's requests are waiting, the keepers have more sessions than they can apply, or no keeper confirmed the change within 5 s. Trying again is safe: a session whose token nobody got expires, and a second end gets `session_invalid`.

## Refusals, and proxies that cannot repeat a body

This adds to [the manual](../../docs/checks.md).

A request to start or end a session can be refused like a check, and in two more ways, which `detail` explains:

- **429 `limit_reached`** means that the tenant has passed `sessions_per_second` at this gate, or holds [too many long sessions](#when-a-session-is-refused). Both allowances shrink once the cluster holds half of `max_sessions`.
- **503 `overloaded`** means that too many requests are waiting, or that no keeper confirmed the change within 5 s. Trying again is safe: a session whose token nobody got expires, and a second end gets `session_invalid`.

A proxy that cannot send a body twice may send `GET /v1/sessions`, with the method in `X-Forwarded-Method` and the body in `Tollgate-Forwarded-Body`.
