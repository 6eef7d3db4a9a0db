# The five ways to ask, upkeep and overload, beside c367350c

**All five bars on CPU are missed in these runs,** HAProxy's narrowly. Of the five overload scenarios, only that of the keepers passes.
Plain HTTP cannot reach nginx's figure at these rates by any change to its listener.

The machine was a shared virtual EPYC with a load average of 30 to 120. "Now" is 27bbe1b8 or a little later. Old and new ran in turn.

| | c367350c | Now | Ratio of the medians | Bar |
|---|---|---|---|---|
| Plain HTTP, of nginx's figure, at 100,000 a second | 0.50, 0.55, 0.57 | 0.64, 0.63, 0.62 | 0.63 of nginx | 1.0 |
| Envoy at 6,000 a second, µs a call | 39.2, 38.6, 38.5 | 37.7, 34.8, 34.9 | 0.90 | 0.6 |
| Envoy at 23,000 | 14.3, 13.1, 12.4 | 11.2, 12.1, 10.5 | 0.85 | 0.6 |
| `scale/quiet.yaml`, cores | 2.16, 2.14, 2.16 | 1.87, 1.80, 1.85 | 0.86 | 0.5 |
| HAProxy and the gate at 2,500, µs | 543, 780, 552 | 311, 289, 275 | 0.52 | 0.5 |
| The gate's proxy at 6,000, µs | 278, 270, 280 | 126, 127, 119 | 0.45 | 0.4 |

- The first row is `compare --scale 0.01 --rate 1e7 --duration 6s` on eight cores, which were nearly full. So it is all cold start, and compares only CPU.
- `quiet` ran for 15 s on three cores, which it shared with the lab. c367350c filled them, which flatters it, and [eleven cores gave 0.7](../decisions/log-beat.md).
- The other rows are runs of 1.5 s against `tollgate dev`, with one key, on three cores with the generator. They include an idle keeper, which [the earlier 0.71 for Envoy](../decisions/envoy-speed.md) left out.
  Envoy's calls came from grpc-go, with one header. Every answer was checked to be an allow.

## Rules and limits

These are µs a call, c367350c's and then today's, in one run of a second each. The 199 extra rules forbid paths by prefix, suffix and infix, and none matches.
"Flat out" is 64 callers who each wait for their answer. For the stream and Envoy the generator set that rate, at 80,000 and 24,000 a second.

| | 1,000 a second: a rule and a limit | 200 rules | Eight limits | Flat out: a rule and a limit | 200 rules | Eight limits |
|---|---|---|---|---|---|---|
| The stream | 149, 139 | 139, 164 | 149, 167 | 5.1, 4.8 | 5.1, 5.7 | 6.9, 6.9 |
| HTTP | 146, 150 | 148, 160 | 135, 172 | 15.7, 15.7 | 17.9, 18.7 | 21.0, 21.0 |
| Envoy | 170, 179 | 168, 169 | 166, 175 | 13.1, 11.8 | 15.2, 12.8 | 17.0, 17.1 |
| HAProxy and the gate | 800, 510 | 818, 483 | 857, 549 | 603, 99 | 511, 101 | 470, 101 |
| The gate's proxy | 668, 286 | 670, 290 | 672, 294 | 232, 54 | 205, 59 | 256, 66 |

There is no cliff. At 1,000 a second nearly all is waking and upkeep. The worst gap is eight limits, which add 2 µs on the stream and 5 where they are spelt in three headers. It is not mended.

## Where plain HTTP's CPU goes

One run of 12 s at 150,000 a second on eleven cores gave 0.70. A server that does nothing took 2.35 cores, nginx 3.24 and Tollgate 4.65.

| Of the gates' profile | |
|---|---|
| Sending and receiving | 52% |
| Deciding | 12% |
| Reading and spelling HTTP | 12% |
| The rest of the loops, with epoll | 10% |
| Go's scheduler | 7% |
| Quota, the feed and the rest | 7% |

The floor is the roofline, and leaves 0.9 of a core below nginx. The gates took about 3.8 cores in the profile, which leaves about 0.85 for the keepers. So deciding, HTTP and the gates' upkeep would all have to be free.
The listener is already an event loop. With no scheduler at all the ratio would be 0.74, so we did not run [the napping prototype](../decisions/gates-waking.md#processors) here.

## Where the upkeep goes

In `quiet`, the scheduler and its monitor are 38% of the gates, the feed 14%, the stream and its sessions 11%, and moves to huge pages 7%.
In five seconds that held a flush, the keepers spent 18% on flushing and compacting, 14% in the scheduler and monitor, 14% on the log's messages, 12% on applying and 6% on the admin API.
No part is large enough to reach the bar, and we changed none.

## Overload

Each scenario ran once on eleven cores, with a tenth of its data (`keepers` had all), and with its rates not fitted to this host.

| | Offered | Rate kept | Decisions' p99 | Unanswered |
|---|---|---|---|---|
| `envoy`, which decided 200,000 a second on one core | 2.5 times | 96% | 1.9 s | 0 |
| `stream`; the generator was late for 13% of calls | 2.9 times | 30% | 3.8 s | 50% |
| | 7.3 times | 22% | 1.5 s | 93% |
| `http`, which fell from 68,000 a second to 35,000 as connections were added | About 4 times | About half | 5.3 s | 85%, never sent |

`one-tenant` failed: 23% of the other tenants' calls were late. The gate made about one decision for five refusals, which is the fewest that it allows itself, and 3.1M calls a second were too many for that.
`keepers` passed, with a revocation's p99 at 1.63 s.

### A connection holds a scratch only during its turn

With one core, or with TLS, each HTTP connection has a goroutine, which kept its own working space. Thousands of those do not fit a cache. They now share a few (af6bf15c).
These are µs a check on one processor under `wrk`, in runs of 2 s in turn. `http` was not run again.

| Connections | Before | After |
|---|---|---|
| 64 | 18.0, 24.3, 24.7 | 23.9, 21.9, 24.0 |
| 4,000 | 38.5, 34.8, 33.8 | 33.7, 31.3, 30.4 |

### A stream's shedder outlasts its worker

By reading, a worker that empties the queue takes its shedder with it, so the next one sheds nothing for 150 ms. af390686 keeps it for the next. **The next commit reverts it,** since it was not shown to pass the tests under load and to gain.
These runs are in order, with 2.5M calls a second for 7 s at one core.

| | Offered | Rate kept | Decisions' p99 | Unanswered |
|---|---|---|---|---|
| After | not measured | not measured | 1.74 s | 21.585% |
| Before | not measured | not measured | 2.08 s | 28.016% |
