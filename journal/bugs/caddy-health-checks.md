# Caddy's health checks grow with the square of the gates

**Fixed,** in the shipped Caddyfile. Each gate now gets 24 health checks a second, however many gates there are, and a call can reach every one.

**How it showed.** In [the eleventh audit](../audits/audit-11.md), Caddy 2.6 stood before nine gates and two fronts, listed as the manual said. At five calls a second it used 58% of a core, and the machine had 93,000 sockets in TIME_WAIT.
While only fronts were killed, 49 of 446 uploads got 502 after 2 to 18 s, and in a quieter run 2 of 221. The other proxies lost none.

**The cause.** Caddy 2.6 cannot retry a 503, so the Caddyfile has one `ask` for each gate. Each has three handlers. Each of those listed every gate so that it could get past a dead one, and checked them all for itself, four times a second, on a new connection.
That is 12·N·(N+1) a second: 72 for two gates, 240 for four, 1,584 for eleven and 5,040 for twenty. With three asks it is 36·(N+1), or 432 for eleven. We did not trace the step from that load to each 502.

**The fix.** Only `ask_first` lists every gate. It asks the first that is up, or ends the call with 502 if none is. After a 503, each `ask` tries its own gate, unless that was the one asked first.
It lists only that gate and a second listener of Caddy's, which answers 503 while the gate is down. That listener never allows a call, so Caddy still fails closed.
A gate's reason is saved in a variable, so that the client gets it even if the listener answered last.

Caddy 2.6 with no calls, before stand-ins for gates, over 5 s on two cores of a busy machine:

| Gates | Checks of gates a second, before | After | Caddy's share of a core, before | After |
|---|---|---|---|---|
| 2 | 72 | 48 | 1.6% | 2.8% |
| 11 | 1,584 | 264 | 38% | 13% |

Caddy also checks its own listener, 12·N times a second, so the total is 36·N. For two gates that is as many as before. We did not repeat the audit's run of uploads.

| Other options | Against it |
|---|---|
| Three asks at most, as the manual said for a while | A call fails if those three answer 503, though a fourth gate is healthy. |
| Passive checks in all but the first ask (not built) | A gate that has come back is avoided for seconds, in small regions too. |
| One handler, reused with `invoke` (not built) | Debian's 2.6 lacks it. |
| The listener with no `ask_first` (not built) | It would save a third of the checks. But every call would visit the listener while the first gate is down, and Caddy would no longer wait a second for a gate when none is up. |

**The cost** is a second port, and one more step for gates with `public_tls`. A handler has one transport, so Caddy then speaks TLS to its own listener too.
We tried a stale gate, a dead one and a healthy one, in that order, all with TLS. We expected `tls_except_ports 7479` to be enough. It gave 502 in 2.6, and in 2.11 too just after the gate had died.
With a certificate on the listener, both versions allowed the call. The manual says so, and no test holds it.

**Tests.** `TestCaddyCanAskEveryGateWithoutCheckingEachMoreOften` failed before. `TestCaddyAsksEachGateThatIsUpOnce` puts one healthy gate among three stale and three dead ones, in both versions.
