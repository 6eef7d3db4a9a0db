# Busy readers read once a millisecond

**Decision, which stands, but [no longer for HTTP](#http-is-not-paced).** Once calls reach a gRPC connection more than 1,500 times a second, its reader
takes them once a millisecond, and answers all that it read with one write. It stops if the caller's rate then falls. The reader
decides the calls itself, Envoy's too, and hands off only those that must wait. Our gRPC server and package `socket` stay.

A pause now [ends with a message](turns.md), and not at a fixed time. For a while the batch stream was [not paced](../superseded/loans.md#figures). It [is again](../measurements/where-the-cpu-went.md), and a gRPC reader now pauses on a timer of the kernel's, which is exact.

**The problem.** At 1M calls a second on the stream, deciding was 54% of a gate. Half of the messages went to helper goroutines, and every message
cost a wake-up, a read and a write. Envoy's calls had a goroutine and a generated response each, and deciding was 9% of their cost.

All figures are from 12 cores of a virtual EPYC whose other 20 were overloaded. The same work there cost up to twice as much from one minute to the
next, and the floor's p99.9 was 1 to 30 ms, so **nothing here says much about the tail**. Every answer was checked. "Small data" is 100,000 keys and 1,000 tenants.

## How long to pause

Separate runs could not tell the options apart. So a scratch build changed its setting every 300 ms within one run, and these are medians of
8 to 14 such turns, in cores of all gates, on small data.

| | No pause | 0.5 ms | 1 ms | 1 ms on a Go timer | That, with all connections in step | 2 ms |
|---|---|---|---|---|---|---|
| The stream, 1M a second | 2.75 | 2.78 | **2.27** | 2.36 | 2.35 | |
| Envoy, 60,000 | 2.22 | 2.22 | **1.61** | 1.77 | 1.84 | |
| HTTP, 35,000 on ten gates | 1.81 | 1.82 | **1.69** | | | 1.59 |
| HTTP, 150,000 | 2.72 | 2.82 | 2.73 | | | |

Half a millisecond seldom began at all, since the generator's messages come about 330 µs apart. A millisecond raises p50 by about 0.7 ms, and we
would not spend two of the five on it. While a gRPC reader sleeps
it raises the socket's low-water mark, or each arriving message would wake Go's poller after all.

*Wrong guesses.* We expected connections that sleep in step to share a wake-up, and they gained nothing. We expected plain HTTP to gain most, and at a high rate it gains
nothing: 60% of it is the kernel, most of that in sending, and each request still has its own read and write.

## A nap that stalled other streams

A gRPC reader used to pause by napping: it slept in the kernel and kept its processor, which saved the 4 to 10% between the third and fourth columns above.
**It now waits in Go's poller,** at first for a Go timer and since d7e272c for the kernel's. The thread that Go's poller wakes for a connection goes on to run that connection's reader. If the reader then naps, the runtime
takes the thread for busy and starts no other to poll, so other connections wait for the runtime's monitor, which comes every 10 ms.

An outside check found this, and the lab had not, since its generator keeps every connection busy. `faults/mixed-callers.yaml` now has real Go clients
and `net/http` callers at 5 to 2,000 calls a second. Our first version of it put them all at one gate, and **passed with the bug**: the other callers kept waking the runtime.
So each pairing has its own gate. These are the calls that took over 5 ms, in one run of 10 s each, with `cores: 8`, on a machine that other work kept busy:

| Quiet callers | Beside a busy | Both nap | Only the HTTP loop naps (now) | Neither naps |
|---|---|---|---|---|
| Go clients | Go client | **35.7%** | 0.0% | 0.2% |
| HTTP | Go client | 0.0% | 0.0% | 0.1% |
| Go clients | HTTP caller | 0.1% | 0.1% | 0.2% |
| HTTP | HTTP caller | 0.2% | 0.2% | 0.2% |

The HTTP loop keeps its nap. It waits on an epoll queue of its own, so it does not take a thread from Go's poller. On a timer, its callers' median rose from 0.76 to 0.89 ms.
With one and with two cores, no group had over 0.3% either way.

## Callers who wait for each answer

[Pacing was turned down once](stream-speed.md#wake-ups), because such a caller would pay a millisecond a round and a gate cannot tell which kind it has. It can
find out. It measures the rate for 25 ms without pauses, and keeps pausing only while the rate stays above 80% of that. Failed tries come less and less often, down to one in 4 s.
HTTP had a fixed pause of 0.5 ms before, which such callers did pay. Calls a second, in one run of 3 s each:

| | 85b82f1 | Now |
|---|---|---|
| HTTP, 1 connection | 12,700 | 10,700 |
| HTTP, 16 | 27,200 | 83,500 |
| HTTP, 64 | 108,000 | 120,000 |
| The stream, one call at a time | 8,400 | 7,800 |

The tries can account for about 4% of the first and the last row. We did not find out whether the rest is noise.

## Our own parts against the stock ones

| Cores | Ours | Stock | |
|---|---|---|---|
| The gRPC server: gates on the stream, 1M a second | 2.29 | 3.21 | grpc-go with the same handlers and pacing, in 1a3eff2. One run each. |
| The same for Envoy, 60,000 | 1.58 | 4.76 | |
| `socket`: five idle regions, all nodes | 0.47, 0.51 | 0.58 | Switched within one run. Ours had two turns in each round, to show the noise. |
| The same with HTTP at 35,000 | 3.05, 3.25 | 3.40 | |

The gRPC server clearly earns its place. `socket` saves 11 to 19% of an idle cluster, which is little more than the noise of that measurement.

The server now honours deadlines and serves reflection. Rapid resets used to turn honest calls away, because an abandoned call kept one of the port's 2,048 places until its
goroutine ended. A call that is answered on the spot now needs no place, so long as its own connection has at most 64 open.

## A Unix socket

The first profile showed as much time in reading as in writing. A Unix socket reports room to write each time that its peer reads, so every request had a second, empty turn. The loops now watch for room only
while an answer is stuck. At 150,000 a second, gates then took 2.19 cores against 2.97 over TCP on small data, and 2.75 against 3.96 with 2M keys and 120,000 tenants.

## Past capacity

A gate on two cores was offered 2.6M calls a second for 3 s, about twice what it can decide.

| | Decided a second, against its capacity | |
|---|---|---|
| 85b82f1: shedding may take half of the time | About 0.5M of 1.05M | |
| Shedding may take a twentieth, and flow control holds back the rest | About 1.1M of 1.35M | A quarter of the time went to system calls, one write for each message. |
| And a worker's turn spans messages | About 1.5M of 1.35M | Its batches are larger than below capacity. |

No answer was `stale`, the gate peaked at 464 MiB, and p99 was 3.3 ms in the second after its backlog cleared. The price of shedding less is that backlog, which took a second to clear.

Calls that wait used to share one pool of places, which any one caller could fill with a version from the future. A tenant now gets a place only while it has fewer than are free.
That rule alone fails when floods come one after another, since each takes half of what is left and 14 leave nothing. So an eighth is kept for each tenant's first eight calls.

## Where it ended

With 2M keys, 120,000 tenants and 300,000 rules, driven by one lab, in cores of gates + keepers. The new figures (72133c2) include the flat policy, the second design of quota and the
cheaper sessions, and quota has moved from keepers to gates.

| | 85b82f1 | Now | |
|---|---|---|---|
| The stream, 1M a second | 4.39 + 3.06, 4.34 + 2.86 | 3.03 + 1.06, 3.76 + 1.19 | In the first new run the generator was behind, which flatters it. |
| Envoy, 60,000 | 5.07 + 1.50 | 2.01 + 1.00 | 85 µs of a gate became 34, with all of its upkeep. On small data, 67 became 24 to 26. |
| HTTP, 150,000 | 3.38 + 1.84 | 3.96 + 1.04 | On a fiftieth of the data, 0.70 of nginx's figure. A server that does nothing made 1.43 times nginx's. |
| HTTP, 35,000 on ten gates | 2.91 + 1.98 | 2.82 + 1.13 | |

In that one pair of runs at 150,000, gates took more than before. We did not find out how much of it is quota and how much is noise.

So plain HTTP is not yet at nginx's figure, nor at half of its old cost at a low rate. Reading and spelling HTTP is about an eighth of a gate, so no faster parser would close either gap.

## HTTP is not paced

A pause on a stream saves reads and writes. Over HTTP each call has its own, so it saves only wake-ups, and a loop that is busy has none. It added 0.7 ms to every call behind nginx.
A scratch build paused for a time that it reread as it ran. These are µs of a gate for each check, and the median in ms, with calls at random times, on a busy virtual Xeon:

| A second | No pause | 0.125 ms | 0.25 ms | 0.5 ms | 1 ms | Cores that 1 ms saves |
|---|---|---|---|---|---|---|
| 1,000 | 149, 0.22 | 159, 0.23 | 150, 0.22 | 124, 0.24 | 122, 0.51 | 0.03 |
| 6,000 | 42, 0.11 | 53, 0.17 | 47, 0.26 | 36, 0.42 | 33, 0.72 | 0.05 |
| 20,000 | 26, 0.10 | 27, 0.22 | 24, 0.31 | 21, 0.50 | 21, 0.88 | 0.10 |
| 50,000 | 17, 0.09 | 17, 0.26 | 17, 0.39 | 17, 0.62 | 17, 0.89 | None |

Five gates at 160,000 a second took 4.06 cores with no pause, and 4.17 with 1 ms, as medians of 11 turns.
Behind nginx the pause saves nginx some wake-ups too: at 6,000 a second the two took 105 µs a call with it and 130 without, and the median was 1.15 ms against 0.50.

So the pause saved up to a fifth of the CPU, but never over a sixth of a core, and only while the gate had most of a core to spare. It added no capacity, and we removed it.
*Wrong guess:* that a short pause would keep most of the saving. It saved nothing.
