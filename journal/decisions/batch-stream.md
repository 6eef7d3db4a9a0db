# The batch stream, and what it does past capacity

**Decision, which stands.** The stream's messages are ordinary protobuf, which our own codec reads and writes in place. A call that must wait steps out of its batch.
A gate that is past its capacity answers `overloaded` to calls that have queued for 100 ms.

**The format.** In a prototype, one gRPC call for each check gave 14 to 43 thousand a CPU-second, and flat messages of
64 gave 912 thousand. Generated protobuf code allocates for every call and every field. The choice seemed to be between
that and a private layout inside one `bytes` field, which every other language would have to parse by hand. We took
neither: the messages are ordinary protobuf, and `client/batch` reads and writes those same bytes in place. A fuzzer
holds it to the generated code. A call with every field set and its answer, each encoded and decoded, take 0.4 µs and no
allocation (`go test ./client/batch -bench .`). We did not build the private layout, so what the tags cost is not known.

**Waiting.** A call that must wait is copied out of its message and gets a goroutine. Waiters sit in a heap by version.
One channel closed on every update would be simpler, but 8,192 forged tokens would then wake on each of several
hundred updates a second.

**Overload.** Left to gRPC's flow control, an overloaded gate cannot tell how late it is. So a reader stamps each message
as it comes, and one that has waited 100 ms is answered `overloaded`. That first version (0f1783b) had two faults.

1. *Shedding can crowd out deciding.* Under the race detector, where refusing is slow too, it allowed 504 calls and shed
   1.7 million: every message was late by its turn. Now a moment of shedding earns a moment of deciding, and the same
   test allows 35 to 94 thousand. Without the race detector we could not make it collapse, but a larger flood would.
2. *Bounding the workers did not protect the lease.* We guessed that with no more workers running than cores, a proof would
   wait for one turn at most. The test then lost the lease once. Go runs a goroutine woken by a channel next, ahead of
   those woken by the network, and the workers were handing their turns straight to each other. Now a worker that had to
   wait for its turn yields first.

A gate on two cores, 64 streams sending flat out for 4 s, on `harsh`; one run each, on a busy shared machine, so the
counts of answers varied too much to compare:

| | Least lease left | Peak memory |
|---|---|---|
| Idle | 1.59 s | 48 MiB |
| Shed whatever is late | 1.29 s | 230 MiB |
| Shedding earns deciding | 1.34 s, and it left its healthy keeper | 225 MiB |
| And workers yield (a486ee6) | **1.57 s** | 235 MiB |

**HTTP was weaker.** A refusal there costs what a decision does, so nothing is shed but connections. 16,000 silent ones
took the same gate to 330 MiB and left its lease alone. But 500 that pipeline flat out took the lease down to 0.78 s,
although each yields every 32 requests, and some thousands would probably end it. That fails closed. The cure was a few
event loops in place of a goroutine for each connection: see [http-server.md](http-server.md).

## How a stream ends

This adds to [the manual](../../docs/checks.md).

The port honours deadlines, serves reflection for `grpcurl`, and takes no compressed messages. It answers 415 to anything but gRPC, and 404 to an unknown method.

| The stream ends with | Because |
|---|---|
| `UNAVAILABLE` | The gate is stopping. Send what is unanswered to another. |
| `INVALID_ARGUMENT` | A message is malformed, or a call has over 64 KiB or 256 attributes. |
| `RESOURCE_EXHAUSTED` | A message is over 1 MiB, or the gate has 1,024 streams, or no room for what this one has queued. |
| `DEADLINE_EXCEEDED` | Your deadline has passed. |
| `CANCELLED` | A message took over 10 s to arrive, or no answer was read for as long. |
