# A proxy asks the next gate, and remembers as little as it can

**Decision, which stands.** nginx and Caddy repeat a check at another gate after a 503 or no answer. Neither drops a gate
because of an answer. Envoy cannot repeat a check that was answered, so a gate fails its health check 300 ms before its
lease runs out.

**The problem.** The first configs had only been tested with one gate. `TestProxiesFailOver` puts three behind each proxy,
and with those configs it lost these shares of the calls of each step:

| | nginx | Caddy |
|---|---|---|
| Two gates stale | 34% | 35% |
| One paused for 2.25 s, which wakes up stale | 6% | 7% |
| Two killed | none | 38% |
| A rolling upgrade | 56% | 35% |

It now loses none. The upgrade was the surprise: stopping a gate was harmless in nginx, but a gate that has just
started listens before it has a lease, and answers `stale`.

**Why no gate is dropped for a 503.** The usual advice is `proxy_next_upstream http_503` with `max_fails`, or
`unhealthy_status 503` in Caddy. But any client can get a 503 from every gate, by presenting a version from the future, and so
could drop them all for everybody. A slow call can do the same through a timeout. So nginx has `max_fails=0`, and `least_conn` keeps
most calls from a gate that hangs. The price is a line in the error log for each try at a dead gate.

**Caddy 2.6 retries only when it gets no answer.** These options were read against its source, and not built:

| Option | Why not |
|---|---|
| Health checks on `/readyz` alone | A call that waits at a paused gate still gets `stale` when it wakes. With every gate stale, clients would get Caddy's error and not the reason. |
| A stale gate hangs up, so that Caddy retries | The last try needs a real answer, and the gate cannot know which try is the last. |
| A status of its own for `stale`, which passive health checks count | It needs a second path for when all gates are dropped, and does nothing for `overloaded`. |

The config has one `reverse_proxy` for each gate instead, each run only while the call is undecided. Its health check is
`/livez`, which only tells it whom not to dial.

**Sessions through Caddy.** Caddy 2.6 cannot send a request's body a second time. A session is in flight for a round trip between
regions, so a busy gate always has some when it dies. The config therefore puts the body in a header, and the gate takes that form too.

## What each proxy does when a gate fails

This adds to [the manual](../../docs/proxies.md), and is true of 0.2.0.

| A gate is | nginx, Caddy, HAProxy and Traefik | Envoy |
|---|---|---|
| Stale, starting or overloaded | Its 503 sends the check to another gate. | It fails its health check 300 ms before it goes stale. A 503 that it does give is not retried. |
| Stopped or killed | The check goes to another gate, within 300 ms in Caddy and Traefik, and at once in the others. | The check is retried. A stopping gate fails its health check first. |
| Paused, or its machine is gone | Its checks wait 3 s (6 s for sessions, and in Traefik), and go to another. After about a second it gets none, or from nginx a few. | It fails its health check after a second, and its checks are retried after 3 s. |

If a gate dies just after it has allowed a call, the next gate charges that call again. A client that waits for a version that never comes waits at each gate in turn, or in Traefik for about 15 s.
Traefik spreads checks over the gates that are ready, and HAProxy its connections, of which each thread needs only one. nginx spreads them over all, and logs each try of one that is down. Caddy uses the first that can answer, so give each Caddy a different first gate.

## Gates whose addresses change

This adds to [the manual](../../docs/proxies.md).

If addresses change, as pods' do, list the gates by name. HAProxy and nginx need the name in full. In nginx, turn on `#dns`, and give it one name that has every gate's address, such as a headless Service's.
From nginx 1.27.3 you can instead give each `upstream` a `resolver`, and each `server` the word `resolve`.
