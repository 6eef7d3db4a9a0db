# Settling from outside the gate

**Decision, which stands.** Whatever sees a call end settles it, in the background, by the answer's status and its `Tollgate-Cost`. That is the gate's proxy, a middleware, HAProxy, nginx or Envoy.
Caddy and Traefik cannot, so they may hand the ticket to the API. [The manual](../../docs/checks.md#settling) says how to use each.

## The problem

A gate decides a call from its head, and never hears of it again. A limit on open calls or on real costs needs to hear once, however the call ends, and the caller must have no say in what is heard.

## What a caller must not be able to do

| A caller could | What stops it |
|---|---|
| Settle its own ticket | `reply.Writer.Headers` leaves the ticket out, so a front shows it only by naming it. Envoy gets it as metadata, and a middleware's handler does not get it. |
| Hang up, so that the handler fails and the call is free | A status that comes after the caller has gone is left out. The first plan was to send 499, but `freeOn: ["4xx"]` would have made that free. A status that was already sent stands. |
| Hang up, to free its place while the handler works | In Go the place is held until the handler returns. Node does not say when that is, so it waits for `end()`, for a second at most. The gate's proxy closes the upstream's connection. |
| Keep a WebSocket without a place | A hijacked connection is settled when it closes. |
| Write a meter through a number in its JSON | The TypeScript client took any string for a cost, and left the digits to the gate. Now that `tokens=1` is a cost, it checks each part itself. |

## A caller's next call

With one place, a caller that sends its next call as soon as it has an answer must find that place free. So the gate's proxy settles just before it writes the last of an answer.
The Go middleware queues the settlement on its stream before the handler's goroutine returns, and a gate begins a batch's settlements before its checks. Neither waits for the bank.
A handler that flushes its whole answer before it returns can still lose that race, as can a caller whose next check goes to another gate.

## The other proxies

| Proxy | Way | Outcome |
|---|---|---|
| nginx | `post_action` | Chosen. It runs after a whole answer, a 502, a caller's reset and a WebSocket, in 1.22 and 1.31. nginx does not document it, and the request's `$status` becomes the settlement's, so it is a switch. |
| nginx | `mirror`, or a second `auth_request` | Not tried. Both run before there is an answer. |
| HAProxy | A Lua filter's `end_analyze`, and a task | Chosen. Only calls with tickets, and those that already had a filter, go through it. |
| HAProxy | SPOE's `on-http-response` | Not tried. It comes at the answer's head, so a stream would hold no place. |
| Envoy | The gRPC access log | Chosen, since it has an entry for a call whose caller has left, and comes in batches. It is tested with go-control-plane's client and Envoy's schema, and not with Envoy. Entries on their way to a gate that dies are lost. |
| Caddy | `handle_response` | Not tried. It comes at the answer's head, and would hold the answer back for a round trip. |
| Traefik | The plugin | Not tried. It would have to wrap the response's writer to see the status and remove the cost, and a writer that its interpreter wraps cannot be flushed. |

Two guesses about HAProxy 2.6 were wrong. The first filter counted its channels' starts and ends, and never settled, because the answer's channel starts twice.
The second settled a WebSocket at its handshake, because HAProxy is then done with any filter that has not asked for the data.
