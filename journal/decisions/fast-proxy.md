# The gate's proxy: a fast path, and net/http for the rest

**Decision, which stands.** A call that is short, has come whole and can be read in only one way is passed on by our own code, over a shared connection. For any other call the caller's connection is lent to `net/http`.
At 6,000 `GET`s a second that takes 0.43 of c367350c's CPU, so **the bar of 0.4 is narrowly missed there.** It takes 0.35 for `POST`s, and 0.26 flat out.
One part no longer stands: a call with a body now [ends its connection](../bugs/px14-anothers-answer.md), unless the API [is known to drain it](sharing-after-a-body.md), so the figures for `POST`s are those of 0.2.0.

**The problem.** The proxy took over four times nginx's CPU. `net/http` hands each call among four goroutines. And since c367350c, a call with no body had been given [a connection of its own](../bugs/t3-one-call-many-times.md).
The least that a proxy can do is two reads, two writes and, at a low rate, two wake-ups. nginx does about that, so it stands for the roofline.

## Figures

These are µs of CPU for each call, before an API that does nothing, with calls at random times on 64 connections. The gate is `tollgate dev` on four cores, so its figure includes an idle keeper and the decision.
nginx has one worker, keeps its connections, and checks nothing. The virtual Xeon was very busy, and nginx took twice what it does on a quiet one, so read the ratios. TLS was tested but not timed.

| A second | nginx | c367350c | Now | Ratio |
|---|---|---|---|---|
| 1,000 `GET`s | 164 | 683 | 250 | 0.37 |
| 6,000, three times in turn | 77, 80, 80 | 315, 338, 320 | 137, 150, 132 | **0.43** |
| 6,000, on 2,000 connections | 82 | 310 | 151 | 0.49 |
| About 3,000, on 4 connections | 99 | 385 | 168 | 0.44 |
| 6,000 `POST`s of 600 bytes | 82 | 327 | 116 | 0.35 |
| 20,000 offered, of which c367350c passed 6,900 and the new proxy 17,600 | 54 | 287 | 77 | 0.27 |
| Flat out on two cores: 7,600 and 29,000 | | 249 | 64 | 0.26 |

c367350c shared connections too, so these rows are the gain from leaving `net/http`. *Wrong guess:* we thought that it dialled for each `GET`, and took that for much of its cost. We did not time the skipped turns alone.

Bodies of 300 MiB arrived with the right SHA-256 each way. These are ms of the gate's CPU, in two runs. Uploads still go through `net/http`, and gain only because a tenant may now read 64 KiB on a turn, where it was 4.

| | c367350c | Now |
|---|---|---|
| An upload, with a length and in chunks | 940 to 1,160, and 730 to 760 | 390 to 410, and 480 to 500 |
| A download, likewise | 570 to 650, and 510 to 580 | 460 to 490, and 430 |

What is left at 6,000 a second: the two writes are 29%, Go's scheduler and monitor 26%, reads 7% and deciding 6%. About half of the scheduler's part is waking a second thread when two sockets are ready at once.

## Goroutines, or the event loops

The loops of `http1` would save at most that quarter. But they cannot serve TLS, which a port for strangers nearly always has, so we did not build that. It is the next thing to try for plain HTTP.

## Where a call ends

- The fast path uses `http1`'s parser, and takes no call with `Expect`, `Upgrade`, `TE`, `Trailer`, an unusual `Connection` or path, gRPC's type, over 8 KiB of head or over 16 KiB of body. It waits 20 ms for the rest of a call.
- It copies no framing. It writes a new `Content-Length`, counted from the bytes that it sends.
- The path is chosen before the call is decided, so none is charged twice. Both paths call the same `admit`, `withholds` and `vouch`.
- To give `net/http` a connection for good would leave all of a balancer's slow after one upload each. So if a call's size is certain, `net/http` gets exactly those bytes, and the connection comes back. Otherwise it stays.
- An answer with anything but one plain `Content-Length` is read by `http.ReadResponse`.
- A connection to the API is closed if it has bytes left over, or after `HEAD`, a body with a method that seldom has one, or a 1xx, 204 or 304 that speaks of a body. Otherwise the next caller could get them as its answer.

`FuzzCallsAgainstNetHTTP` and `FuzzAnswersAgainstNetHTTP` compare the two paths, and have found no difference.

## Sharing connections, and each call once

If a shared connection ends with no answer, the API may have dropped the call, or closed the connection as idle.

| Option | |
|---|---|
| Send the call again, as `net/http` does | It breaks the promise that the API gets each call once. |
| A connection for each call with no body | It loses none of those. It costs a dial, and over `https` a handshake. |
| **Send it again only with proof, and share only where the race is unlikely** | Chosen. |

The proof is TCP's: if the API's FIN acknowledged none of the call, it had closed before the call came. A reset must follow, to show that it no longer reads. A call that comes just before the API closes has no such proof, and gets 502.
So a call with no body takes only a connection that was used in the last half second, and if the API is found to have closed such a one, nothing is shared for 10 s.

These are the calls that failed before a Go server that closes connections after 2 ms, at 500 a second:

| | `GET` | `POST` |
|---|---|---|
| c367350c | 0 of 11,000 | 449 of 11,000 |
| The proof, with `POST`s always shared | 0 of 11,000 | 124 of 11,000 |
| And nothing shared for 10 s | 0 of 16,000 | 1 of 16,000 |

**The cost.** A call with no body can now be lost in that way, as when the API stops and closes its idle connections. An API that drops a call costs every call a dial for 10 s. Only Linux gives the proof, so elsewhere nothing is shared.
An `https` API now gets plain calls by HTTP/1.1, even if it offers HTTP/2.

**Faults in the first version.** It took the FIN alone for proof. But an API that closes only its own half still serves the call, which then ran twice.
It also passed on a call whose caller had hung up while the call was held. `net/http` drops those, and now so does the fast path.

### Ordinary servers

c367350c loses no `GET` only because it sends it again, even if the API has run it. Its documents promise nothing about that for this proxy. These are the calls that got 502, in one run each on loopback.
The servers closed connections after 1 s of idleness, and 100 callers paused for just that long, which is the worst case.

| | `GET`, c367350c | Now | `POST`, c367350c | Now |
|---|---|---|---|---|
| nginx, of 800 | 0 | 0 | 0 | 1 |
| Node, of 800 | 0 | 0 | 28 | 33 |
| Go, of 800 | 0 | 0 | 4 | 14 |
| nginx, reloaded three times under steady calls | 0 of 5,337 | **2 of 8,750** | 22 of 5,842 | 0 of 8,713 |

So an idle timeout costs no `GET`, and a reload can. That stays, since the only cures are to repeat calls or to dial for each.

## A burst on new connections

The port keeps 1,024 connections of strangers, and accepted faster than calls got their turns. Of 3,000 good calls at once, c367350c closed 569 unanswered, and the first fast path 1,361.
The listener now waits for a turn after each 128 connections, and none was closed in five such bursts. A connection whose call is held for units also counts as its tenant's.

## The bounds on connections

This adds to [the manual](../../docs/checks.md), and is true of 0.2.0.

The upstream gets each call at most once. If it closes a connection just as a call arrives, that call gets 502, so have it keep idle connections for over 90 s.
After it closes one that was in recent use, each call has [a connection of its own](fast-proxy.md#sharing-connections-and-each-call-once) for 10 s.
A proxy in front should speak HTTP/1.1, since HTTP/1.0 takes a slower path, as upgrades and bodies over 16 KiB do.

A call with over 100 headers and announced trailers gets 431.
The proxy keeps 1,024 connections of strangers, on which no call with a key has been allowed or held since they opened or got a 401. At `max_connections` it closes a stranger's, or else the least recently used of the tenant with the most.
See [what a flood can still do](../../docs/threats.md#what-a-flood-can-still-do).

## Connections to the upstream, and memory

This adds to [the manual](../../docs/checks.md).

The upstream gets each call at most once. If it closes a connection just as a call arrives, that call gets 502, so have it keep idle connections for a second or more.
Some servers take an unread body for the next call, so a call with a body is the last on its connection. A `POST`, `PUT` or `PATCH` of up to 16 KiB is spared that if the upstream offers HTTP/2 over TLS,
which shows that it is no such server, or if you set `proxy.drains_bodies`. A body that begins like a call always comes with `Connection: close`.
A proxy in front should speak HTTP/1.1, since HTTP/1.0 takes a slower path.

Calls in progress may take about 1.5 GiB. That is enough for an event stream or a WebSocket, with 4 KiB of headers, on each of 16,384 connections, or for 5,000 to 9,000 long uploads at once.
Past that, the gate cuts the oldest call of the tenant that holds the most.
To allow more, raise `max_connections`: each one over 16,384 adds 96 KiB.

Before you let it face the internet, see [what a flood can still do](../../docs/threats.md#what-a-flood-can-still-do), and [how it manages connections](#the-bounds-on-connections).

The gate's proxy and both middlewares remove `Authorization` if it is an unreadable Bearer or Basic, or could be taken for a shorter key: a bearer with a space, or Basic with a colon. They also remove other spellings of `key_header`.
