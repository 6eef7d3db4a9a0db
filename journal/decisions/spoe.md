# HAProxy asks through SPOE, and its script is the second try

**This stands.** Each call goes to a gate's `spoe` listener. If that brings no decision, [the script](haproxy.md) asks each gate over HTTP, as it did for every call before.
HAProxy and the gate take about half of their former CPU at 2,500 calls a second, and a third at 6,000. The codec is our own. Only HAProxy 2.6 has been run.

**The problem.** With the script, a call cost five or six times what it does in a bare HAProxy.

## Figures

These are µs of CPU for each call, HAProxy's and then the agent's, in runs of 2 s. HAProxy had two threads and the agent two cores. There were 100,000 keys of 1,000 tenants, each with a rule and a limit.
The host was a virtual EPYC whose other cores were overloaded, and a wake-up was dear: a bare HAProxy has taken 43 on a quiet one.

| | 2,500 a second | 6,000 | 20,000 | p50 at 6,000 |
|---|---|---|---|---|
| Bare HAProxy | 112 | 96 | 57 | 0.2 ms |
| c367350c | 537, 543, 616 in all | 472 + 51, and it could not keep up | | |
| An agent in C that does nothing | | 164 + 33 | 90 + 13 | 0.4 ms |
| `dropmorepackets/haproxy-go` 0.1.1, doing nothing | | 178 + 101 | 98 + 50 | 23 ms |
| `negasus/haproxy-spoe-go` 1.0.7, doing nothing | | 152 + 103 | 88 + 48 | 0.5 ms |
| A gate, with the filter of trailers on every call | | 220 + 55 | | 0.6 ms |
| The filter only on calls that can have trailers | 259, 298, 306 in all | 155 + 55 | 85 + 22 | 0.4 ms |
| **That, [paced](pacing.md)** | 251, 308 in all | **128 + 38** | **79 + 14** | 1.0 ms |

At 3,500 a second, three alternate runs gave 255, 256 and 280 against c367350c's 696, 692 and 691. But the old config was past its capacity there too, and failed half of its calls.

The floor is HAProxy's own share. At 2,500 a second, 73% of the gate's is the kernel and the scheduler, 8% deciding and 5% the codec.

**Both libraries cost twice what a whole gate does,** before deciding anything. Each hands every frame to another goroutine, so calls cannot be decided together.
The first has no pipelining, and one worker for each core, so a few held calls would stop all others. Our codec has 200 lines.

## Why the script stays

SPOE in 2.6 gives a call to any open connection. It cannot try another gate after a 503, route by tenant, or read the body of a refused call.
So the script keeps those jobs, and with affinity it takes every call. A config with no `spoe` listener behind it works as before, so gates and proxies can be upgraded in either order.

Facts must be the same by both ways, or a rule's answer would depend on which was taken. So the config removes a client's `Tollgate-*` headers but three, an operator sets facts as headers, and both ways pass on what is left.

## Leaving without charging twice

The protocol has no way to say "send no more", and HAProxy keeps using a connection to a server that has failed its check. To cut it would have the script repeat calls that the gate then charges too.
So a gate that is not ready declines new calls, and disconnects once it owes no answer. Its failed hello counts as a conditional pass, which stops new connections and cuts none. Only a silent gate's are cut.

**A wrong guess.** We expected a call to fail at once when no server is left. HAProxy 2.6.12 instead dials in a loop until that call's 3 s have passed, and we saw it take a whole core meanwhile.
Only calls that came before the health check failed do that. For the same reason the backend does not use `leastconn`, to which a dead gate looks best.

`maxconnrate 100` does not help: 32 calls of 1,000 still waited, against 40. With `maxerrrate 1`, up to 2 waited in six runs of seven, and 27 in the other.
We left that out, since it is no cure, and one error would send every call to the costlier script for a second.
