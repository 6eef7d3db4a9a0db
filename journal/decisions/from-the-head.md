# Other proxies and the middlewares decide a call once, from its head

**This stands. It is a change of design, which withdraws a promise, and not a fix of the issues that it removes.** Behind nginx, Caddy, HAProxy, Traefik, Envoy or a middleware,
no call reaches the API undecided or with a forged identity, and none is sent twice. All else goes as it would with no Tollgate. Only the gate's own proxy guards bodies and open streams.

## The problem

In 0.3.0 the configs also bounded slow bodies and streams, looked for calls hidden in bodies, and refused answers that their proxy might cut unseen. The middlewares read forms, held bytes back,
and searched Express's routers and the text of functions to learn which WebSockets were theirs. All of that had to guess what another program would do.
It made 132 of our 627 bug pages, of which 46 came from an earlier fix. In the end it broke plain traffic: behind Debian's Caddy, JSON in chunks got 502 after the API had run the call.

## The options

| Option | Result |
|---|---|
| Mend each case | One hunt had just found twelve more. Each earlier round had added a refusal, with a setting to lift it. |
| Keep the guards, off by default | The same code and tests, for few users. |
| **Decide from the head, and compare with the bare proxy** | Chosen. The configs lost 660 lines, and the middlewares 940. |

The test is one table of about 40 ordinary calls, in `e2e/ordinary_test.go`. It goes through each proxy with a bare config and with ours, in HTTP/1.0, 1.1 and 2, and the client must see the same.

| Calls that differed | nginx 1.22 | nginx 1.31 | Caddy 2.6 | Caddy 2.11 | HAProxy 2.6 | Traefik 3.7 |
|---|--:|--:|--:|--:|--:|--:|
| With the configs of 0.3.0 | 6 | 6 | 23 | 11 | 17 | 11 |
| Now | 0 | 0 | 0 | 0 | 0 | 0 |

CI runs those six. The table was also run once, with no difference, on the other eleven releases of nginx in conda-forge (1.21.3 to 1.30.0), and on Caddy 2.7.6, 2.8.4 and 2.11.1.
Traefik before 3.7 lacks settings that the config needs, and does not start. Envoy has never been run.

The proxies' tests that need no faults took 219 s and 248 s of CPU on three cores, and now take 59 s and 92 s, in one run each. Most of the rest had been sleeps past each bound.

## What stays, and why

- **A connection for each call to the API,** and HAProxy's second hop. Without those a dropped call is repeated, by the proxy or by its client.
- **No trailers.** They could name a tenant. HAProxy 2.6 cannot remove them, so it refuses such a call.
- **No upgrade but to WebSocket,** no `CONNECT`, and no body with a preflight. Each could carry something that nobody decided.
- **Other spellings of our headers are removed.** Caddy, HAProxy, Traefik and Envoy used to lose every name with an underscore, `api_version` too. They now lose only those that read as a reserved one.
- **nginx says `Connection: close`,** as a bare one did until lately. That stops a hidden call with no look at the body, and ends the hang after a 103 in 1.22. The others do not say it, since
  [it can cut an answer short](../bugs/ui3-close-hides-a-broken-answer.md), and their users have never met that.

## Open calls at a middleware

We first meant to cancel a Go call's context at any revocation. But a handler that rolls its own key would then lose its database call halfway, and one that returned with nothing written would send an empty 200.
So the context is cancelled only once the answer has begun, and `Guard` is there for a handler that wants to hear sooner. In Node nothing is asked until a handler reads `signal`.
An ordinary call is therefore never verified at all. With no bytes held back, an open call can outlast a revocation by 7 s when no gate answers, where it was 3.

## Sockets in Node

Express never sees an upgrade, and a middleware cannot tell which servers it is in. So every server of the process refuses upgrades until it has a guard. Node's channel `net.server.socket` names a server before it reads its first request.
We then replace `emit` on that one server, and touch no prototype. A server whose connections come from another process is named by no channel, so it is found only at its first plain call.

The first `guardUpgrades` opened a socket whenever its guard called `next`. With an Express app for a guard, that let a `CONNECT` through, since Express skips every handler when it cannot read a path.
Now a socket opens only if a middleware has allowed it, or `isPublic` picks it.

## Guarding sockets in Node

This section adds to [the manual](../../docs/typescript.md#websockets).

- Behind a load balancer, give it an app, so that the address follows `trust proxy`: `guardUpgrades(server, express().set("trust proxy", 1).use(guard))`.
- If another process hands the server its connections, call `guardUpgrades` even if you have no sockets to allow. Otherwise it refuses them only after its first plain call.
- If all sockets are public, or their listeners check them, as Socket.IO's `allowRequest` can with `gates.check`, give every middleware `webSockets: false`.

## The price

A `_method` in a body passes both middlewares. A body or a stream outlives a revocation unless its handler heeds the signal. Behind Caddy and HAProxy, as behind Traefik before, an API that takes an unread body for the next call runs it.
Users meet each proxy's own faults again, such as [the hole in an upload](../bugs/t24-hole-in-an-upload.md) that Caddy and Traefik leave when the answer begins early. So the recorder sends them no such upload.

## Guarding a connection in Go

This adds to [the manual](../../docs/checks.md).

```go
conn, err := upgrader.Upgrade(w, r, nil)
if err != nil {
	return
}
release := client.Guard(r.Context(), func() { conn.Close() })
defer release()
```

In Go, the context is left alone until the answer has begun, since the handler may itself have revoked the key. To hear sooner, as during an upload, use `Guard`. An answer with a `Content-Length` outlasts an expiry and its session.

## Each proxy's own bounds

This adds to [the manual](../../docs/proxies.md).

Each proxy's own bounds and faults stay. These are the ones that you are most likely to meet:

| Proxy | By itself, it | To change that |
|---|---|---|
| nginx | Gives 413 to a body of over 1 MB | `client_max_body_size` |
| nginx, HAProxy | Ends an event stream, or the wait for an answer, after 60 s of silence | `proxy_read_timeout`; `timeout server` |
| All but Envoy | May lose a part of an upload that the API answers before it has read it | Read it first. Caddy 2.11 also has `enable_full_duplex`. |
| Caddy 2.6, and HAProxy 2.6 in HTTP/2 | Ends an answer with no length properly, though the API broke it off | Use Caddy 2.11, or give answers a length. |
| HAProxy | [Ends an answer in chunks early](../bugs/px11-haproxy-cuts-after-a-1xx.md), so that it looks whole, if it reads a 103 together with the answer's head | Send no early hints, or give answers a length. |
| Caddy | Gives an empty 200 to a client that closes its sending half | |

## A method in a body

This adds to [the manual](../../docs/rules.md).

Some APIs also take `_method` from a form or from JSON:

| In front of the API | A `POST` with `_method` in its body |
|---|---|
| The gate's proxy | Is decided for that method too. If the body is long or slow, a refusal is a reset, and only the limits on `POST` are charged. |
| Any other proxy or a middleware, or the gate's proxy if the body is compressed | Is decided as a `POST`. Turn that off in the API, or forbid `POST` on those paths too. |

Only a field of the form or of the outermost JSON object counts, and no mention in a value or a file. A body in a charset that Tollgate cannot read, such as UTF-7 or EBCDIC, is decided for every method.

## Open calls at the gate's proxy

This adds to [the manual](../../docs/checks.md).

**A call that stays open is checked again,** at no charge. A body, a WebSocket, or an answer that has run for half a second ends in a reset once the same call would be refused for anything but quota.
Only an answer with a `Content-Length` outlasts the expiry of its key, JWT or session. A call that has arrived whole still gets a short answer. A stale gate holds open calls for up to 30 s, and then ends them.
