# Caddy's health checks grow with the square of the gates

**Open.** The manual now says to repeat `import ask` for three gates at most. A call then fails if those three all answer 503, though a fourth is healthy.

**How it showed.** In [the eleventh audit](../audits/audit-11.md), Caddy 2.6 stood before nine gates and two fronts, listed as the manual said. At five calls a second it used 58% of a core, and the machine had 93,000 sockets in TIME_WAIT.
While only fronts were killed, 49 of 446 uploads got 502 after 2 to 18 s, and in a quieter run 2 of 221. The other proxies lost none.

**The cause.** Caddy 2.6 cannot retry a 503, so the Caddyfile has one `ask` for each gate. Each has three handlers, each of those lists every gate so that it can get past a dead one, and each checks them all for itself, four times a second, on a new connection.
That is 12·N·(N+1) a second: 72 for two gates, 240 for four, 1,584 for eleven and 5,040 for twenty. With three asks it is 36·(N+1), or 432 for eleven. We did not trace the step from that load to each 502.

| Option, none of them built | Against it |
|---|---|
| Passive checks in all but the first ask | A gate that has come back is avoided for seconds, in small regions too. |
| One handler, reused with `invoke` | Debian's 2.6 lacks it. |
| Each ask lists its own gate, and a listener of Caddy's that answers 503 | It needs a second port. It is linear and tries every gate, so try this first. |

`TestCaddyCanAskEveryGateWithoutCheckingEachMoreOften` is expected to fail.
