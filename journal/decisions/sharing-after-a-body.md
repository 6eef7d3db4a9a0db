# A call may follow a body only to an API that offers HTTP/2

**This stands.** At the gate's proxy, a short `POST`, `PUT` or `PATCH` shares its connection if the API offers HTTP/2 over TLS, or if the operator sets `proxy.drains_bodies`. The calls are still in HTTP/1.1.

## The problem

Since [PX14](../bugs/px14-anothers-answer.md) a call with a body was the last on its connection, because some servers take an unread body for the next call. To an API with TLS, each `POST` then cost a handshake, and 5,000 a second overloaded the gate.

## The options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| Share after a body that cannot be read as a call | A careless server joins it to the next call's first line. That caller gets a 400 or a 501, which may quote the body. |
| Share only among one tenant's calls | With a thousand tenants few would find a warm connection, and a tenant's users are strangers to each other. |
| Learn from calls that went well | Handlers differ. A caller would pick the one that reads nothing. |
| Probe with an `OPTIONS` that has a body | It is a call that nobody decided, and it tests only one handler. |
| Speak HTTP/2 | Its frames settle the matter. But it needs a second fast path, and `net/http`'s client [repeats calls](../bugs/t3-one-call-many-times.md). |
| **Take an offer of HTTP/2 as evidence** | Chosen. Such a server hands its handlers a body and not a connection, so it finds the body's end itself. One handshake a minute shows the offer, and makes no call. |

A body that begins like a call still ends its connection, as does one with another method or of over 16 KiB.
The evidence misleads if a balancer sends HTTP/2 to one server and HTTP/1.1 to a careless other, or if a handler takes its connection over and serves more calls there.

## The result

5,000 calls a second on 256 connections, to a Go API over TLS. The load, the API, the keeper and the gate shared three cores of a busy machine. Old and new ran alternately, three times each, and every answer was checked.

| µs of the nodes' CPU for a call | `GET` | `POST` of 300 bytes | `POST`s answered | Median of a `POST` |
|---|---|---|---|---|
| 0.3.0 | 101, 111, 113 | 528, 493, 356 | 51, 58, 82% | 3.4 to 4.8 s |
| Now | 93, 102, 95 | 96, 111, 114 | All | 0.6 to 0.7 ms |

So a `POST` costs 1.02, 1.09 and 1.19 times a `GET`. The slowest 1% took 6 to 99 ms, for `GET`s as for `POST`s, which we put down to the machine.

An API in the clear shows no offer, so by default its `POST`s are as before: 202, 222 and 208 µs, beside 88, 82 and 76 for a `GET`. With `proxy.drains_bodies` they took 88, 97 and 89.
