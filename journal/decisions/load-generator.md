# The load generator

**Decision, which stands.** The lab has a load generator of its own. It is open loop: it sends calls on a schedule whatever the cluster does, times each from when it was due, and records every answer.

**The problem.** The benchmark is 2M calls a second with p99.9 under 5 ms, on a machine that the
generator shares with all five regions. Whatever the generator costs, the cluster cannot have, and
whatever it delays is charged to the cluster. In a prototype, a closed loop had shown a p99 of
2.6 ms for a server whose open-loop p99 was 12 ms, so the loop had to be open. The usual tools (vegeta,
wrk2, k6) speak no batch stream and cannot record each answer with its version, so none was tried.

All figures here are from a busy shared machine (load average 80 to 100 on 32 cores).

Since then a client sleeps in `nanosleep` on a processor of its own, and polls its stream too: see [tail.md](tail.md).

## Keeping time

| Asking for 250 µs | Slept |
|---|---|
| `time.Sleep` | 1,107 µs |
| A timerfd read through the runtime's poller | 313 µs |

(`go test ./lab/load -bench Sleep`.) The runtime waits in `epoll_wait`, which counts milliseconds.
That would add up to 1 ms to every call. Two other ways were rejected without building them: spinning
takes a core for each sender, and `nanosleep` keeps its processor, on which the goroutine that must
write the batch is queued.

Calls are due at Poisson times and leave at the next tick, 250 µs at most. That wait is in the
latency. A longer tick makes bigger batches and flatters decisions a CPU-second, so it is a visible
setting, and at a small `--scale` that figure is poor: batches of one or two, and the keepers' fixed
costs. It was 8,000 at scale 0.01 and 33,000 at 0.1. Compare it only at one scale.

## One goroutine, no waiting

A client's goroutine owns its schedule, its pending calls and its file. Readers stamp answers and drop
them in an inbox, which it empties at its next tick, so an answer costs no wake-up and no accuracy.
It never blocks on a socket: gRPC's `Send` does when a gate is paused, so that has its own goroutine.
Otherwise a paused gate would look like a generator that cannot keep up.

| Against the idle server, both in one process | CPU a call |
|---|---|
| The stream, 2M a second | 1.9 µs |
| HTTP, 100,000 a second | 39 to 47 µs |

(`-bench Call`.) On the stream, the clients' goroutines are 28% of that, reading answers 9%, the idle
server's handler 12%, and the rest is scheduling, gRPC and system calls. What allocates is gRPC for
each message, and new connections. HTTP then had a goroutine for each connection. A client now
polls its connections at each tick, which stamps an answer up to 250 µs late and saves about a third ([scale](../measurements/scale.md)).

## Clients that move, and the gate that they left

A client that leaves a failing gate hides exactly the answers that matter: those given just after a
pause, a cut or a start. One that stays makes "its traffic moves" untestable. So clients move, and
send the gate that they left 50 extra calls a second, about half with keys that have just changed.
A call waits 5 s, so that those sent during a pause are still there to be answered after it.

## Late

A 503 or a timeout goes into the histogram as 100 s. Leaving them out would let a gate improve its
tail by refusing. It follows that users who hop regions with a brand-new token, and are rightly told
to retry or made to wait, spend the p99.9's budget. They are 0.02% of the benchmark's calls, a fifth
of it, and are counted all the same.
