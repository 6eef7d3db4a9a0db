# Links between nodes

**Decision, which stands.** Nodes send length-prefixed protobuf over mutual TLS, with a separate connection, or *lane*, for each purpose. A link that has been silent for 1.5 s is closed and dialled again.

**The problem.** A lease lasts 1.9 s, and a healed region must decide again within 2 s. Left to itself
TCP takes minutes to notice a silent cut, and meanwhile doubles its retransmission timer: after a 10 s
cut, the next try may be several seconds away. And a proof must never wait behind a snapshot.

**The options.** These were reasoned about. Only the last was built, so there are no rival figures.

| Option | Against it |
|---|---|
| gRPC streams on one connection | One TCP window for all, so a proof queues behind bulk data. grpc-go's client pings at most every 10 s. |
| gRPC, a connection for each stream | The same 10 s, and HTTP/2's framing and flow control buy nothing. |
| QUIC | Independent streams, but a large dependency, and the lab would have to delay UDP as well. |
| Length-prefixed protobuf over TLS, a connection for each lane | Our own framing: about 30 lines, and fuzzed. |

**What was chosen,** within that:

- Both ends ping when idle, and 1.5 s without a byte closes the link. A new dial starts with fresh timers,
  and sends a fresh SYN every 200 ms ([separate-machines.md](../measurements/separate-machines.md)).
- The deadline lies *under* TLS and is renewed by each read of the socket. A deadline for each message
  would have to choose between killing a 16 MiB message on a slow link and being slow to see a cut.
- The lane and the format are the ALPN protocol. The role is checked inside the handshake, so no handler
  can forget to, and an unknown format costs no round trip of its own.
- Certificates hold names and no addresses. That lets the lab put a delaying proxy on every link with no
  help from the product.

**Repeating on a lane.** The replica treats a lane as a network that loses messages, and repeats on a timer. But a lane loses
messages only when it breaks, and under packet loss it is merely slow. Copies then queued behind their originals and
[fed on themselves](../measurements/separate-machines.md#three-slow-recoveries-explained). Doubling the timers would bound that, but make every real break slow to mend. So bulk messages are
numbered, and one is repeated only when the peer has seen its number or a later one (`replica/lane.go`).

**What pings cost.** A socket that is closed while pings still arrive is reset, and a reset throws away
what was not yet delivered. So `Close` can lose the last messages, and `Finish` exists for when they matter.
A process that is paused for over 1.5 s loses all its links, and dials again.
