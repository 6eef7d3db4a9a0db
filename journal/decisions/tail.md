# Tracing the stalls

**Decision, which stands.** Gates serve gRPC with a server of our own, move their tables to huge pages gently, and leave the collector room. On one machine, the lab keeps the keepers on cores of their own. The figures below are of an early commit.

**The problem.** At 2M calls a second p99.9 was 31 to 66 ms, a server that does nothing had 11, and nobody knew why
([stream-speed.md](stream-speed.md)). We suspected the collector. It was the third cause of four.

**Where it ended:** p99 of 2.9 ms and p99.9 of 7.5 to 9.7, on a quiet host. The bar of 5 is still missed.

Figures are single runs of `steady` at its full rate, with all tenants and rules and the burst of sessions, **but 2M keys and
100,000 old sessions**, on a 32-core EPYC VM that ran nothing else. They chose between options, and are not the benchmark. *Taken* is
the cores that its host took away, and it matters more than most of our changes. Escrow got cheaper between the rows too.

| | Seconds | Taken | A CPU-second | Cores: gates, keepers, lab | p99 | p99.9 | Floor's |
|---|---|---|---|---|---|---|---|
| Our own gRPC server, and clients that wake nobody (0093cb8) | 20 | 0.27 | 134k | 9.5, 5.5, 6.0 | 50 ms | 123 ms | 59 ms |
| And keepers on cores of their own | 20 | 0.06 | 148k | 9.1, 4.5, 5.7 | 7.7 ms | 33 ms | 3.8 ms |
| And huge pages moved gently (df0b643) | 40 | 0.31 | 162k | 8.8, 3.5, 5.5 | 9.9 ms | 50 ms | 7.2 ms |
| And room for a collection; a slower host | 30 | 0.57 | 137k | 10.7, 3.9, 6.5 | 25 ms | 122 ms | 90 ms |
| Nearly the same code | 30 | 0.45 | 152k | 9.6, 3.5, 5.9 | 26 ms | 117 ms | 62 ms |
| And no lock to find a limit's first slice | 30 | 0.13 | 165k | 9.1, 3.1, 5.4 | 2.9 ms | 7.5 ms | 3.1 ms |
| The same | 100 | 0.05 in the first half | 173k | 8.9, 2.7, 5.5 | 2.9 ms | 9.7 ms | 3.9 ms |

So the last step is flattered by its host. In both runs before it the burst of sessions filled the machine, and the floor stalled too.

What found the stalls was the record. We grouped every call over 5 ms by when it was due, and noted for each group which gates it
touched and whether the time went before the send or after. Then we looked at that moment with `perf sched` or the runtime's trace.

## 1. Waiting for a core

On 14 shared cores the system switched threads 120,000 times a second, and a thread that woke behind a keeper waited 3.5 ms, a slice
of the scheduler. A message and its answer woke about nine threads.

**A gRPC server of our own** (`front/rpc`). We had put it off as a second parser on a public port. But x/net parses the frames and the
headers, as it does for grpc-go; ours are the order of frames, flow control and bounds, some 900 lines. The goroutine that reads a
message decides it and writes the answer. Only when it has been over 80% busy for half a millisecond does it queue for workers,
so overload is handled as before. It serves Envoy too, so there is one path. It is tested against grpc-go and net/http as
clients, and once by hand against nghttp2, **but not against Envoy itself**. `FuzzFrames` ran 900,000 inputs. It has no compression, and ignores metadata and deadlines.

**The runtime's monitor** wakes when an idle process makes any system call, and then polls every 20 µs. Package `socket` reads and
writes without telling it, and the HTTP loop keeps its core for 20 ms after a request.

**The generator** writes its stream itself and reads it at each tick, as it did for HTTP, and keeps its processor while it sleeps. Its
answers are now stamped up to 250 µs late, which counts against us. Every call is still timed from when it was due.

The three went in together. At 400,000 a second on the 14 cores, gates went from 3.7 cores to 3.1, the lab from 3.1 to 2.2, p50 from
1.1 ms to 0.64 and p99 from 14 to 5.8.

| Keeping keepers out of the way, 20 s each | p99.9 | The floor's |
|---|---|---|
| Nothing | 123 ms | 59 ms |
| Idle priority | 28 ms | 4.5 ms |
| Batch priority, and slices of 0.2 ms for the others | 35 ms | 5.6 ms |
| Cores for each of lab, gates and keepers (the old `--cores 9,14,9`), with `perf` running | late | 21 ms |
| **A quarter of the cores for keepers, and the rest shared** | 33 ms | **3.8 ms** |

Idle priority had starved keepers before. The last is now the default wherever a scenario has a bar on p99.9.

## 2. Our own huge pages froze the process

In a trace, every goroutine that allocated stood still for 350 ms. Once a second we moved what the heap had grown by to huge pages. The
kernel holds the address space's lock for each, which takes 0.7 ms on memory that has been used before, **but 5 ms, and up to 28, if the
host has yet to back it**, and we did scores in a row. Keepers did the same. Now `hugeheap` touches a spare page first, gives it
back so that the kernel uses that one, and pauses between pages. One gate at 500,000 a second went from 400 ms at p99 to 2.9 at p99.9.

## 3. A collection is a shortage of cores

*Wrong guess:* pauses and assists. The world stops for 0.3 ms. But during marking, the write barrier takes deciding from 1.75 cores to 3.0,
since a call writes about a hundred pointers, and the collector takes 1.5 more. A gate that had six, one of them kept by the HTTP
loop, fell behind for the whole 80 ms. The lab now gives a gate eight, and a call resets fewer pointers.

Worse, a stream's helpers did not help. Idle cores mark, and then no longer count as idle, so a new goroutine stays behind the one
that started it. They do look at the global queue, so the reader now yields (54fe4d2). With a collection forced every 2 s at 800,000
a second, 0.89% of calls were slow without that and 0.11% with it; but a later run, under `perf` and a trace, had 1.1%.

With less garbage from sessions, links and escrow, the busiest gate collects every 20 to 30 s, where it was 10.

## 4. The first half second

Each limit's first call took the lock of all slices twice, behind the lane that was asking for 107,000 of them. With the slice
put in place when the limit arrives, slow calls at the start went from between 65,000 and 308,000 to 37,000 and 24,000.

Over HTTP the start and the burst of sessions stalled in the generator, as its pools grew. Linux waits for every core each time that it
doubles a process's table of files, so gates and the lab now grow theirs beforehand. We did not measure that by itself. With keepers
on their own cores and the fix of the huge pages, the burst's worst second at 350,000 a second had a p99.9 of 37 ms, where p99 had been 230 to 570 (at full size, on another machine).

## At full size, on a host that took nothing

Three runs at 2M a second with all the data, on 27 cores of a Xeon, at b59c8f6 or a little later. They were made to trace what the benchmark had left unexplained.

- **`steady`, 100 s:** p99.9 was 3.5 ms in the worst region and the floor's 1.3, at 220,000 a CPU-second. Of some 72,000 slow calls, 47,000 fell in one collection
  of the busiest gate, which took 24 ms just to stop the world. `region-dies` had one stall of the same size and length at that gate. Most collections slow nothing, and we do not know what sets those apart.
  The gate makes 5 MB of garbage a second: a fifth is new slices, and no other part reaches a tenth. `GOGC=400` would halve the collections, but
  it would also let hostile connections take five times what they hold, where they now take three. We left it.
- **A region that returns** took 21.4 s: 1.8 for its keeper to open its disk, 5.0 to catch up, and 13.5 for the gate's snapshot. The gate spent the first seven on a distant keeper's snapshot, and
  then began again at home. Staying might have been quicker here, where links have no limit, but not at the 34 MB/s that we [measured](../measurements/scale.md) between machines. We left that too.
- **`slowest`:** changes took 3.3 s at p99, as they had before. A keeper that is pulling a snapshot holds an edit for its 4 s, as a cut-off one does, and the lab tries the next after 3.
  The wiped keeper's region had 1,200 to 2,400 calls a second refused, mostly `quota_unavailable`, for the 22 s until its gate came home. That is what a standby is for.

## Tried and dropped

- **Profile-guided optimisation.** No cheaper, and a gate collected every 2 s: something on the path must have begun to escape. p99 was 50 ms.
- **Spreading Redis's busiest tenants evenly,** in case one server was why it fell behind. At 200,000 a second it kept up either way, with a worse p99.
- **Twelve cores for a gate**, and **short slices** for gates and clients: nothing that we could tell from the host.

## What stands in the way

About 0.1 to 0.2% of calls take over 5 ms, where 0.1% may, and the busiest region has more than its share.

- **The host.** With half a core taken, p99.9 is over 10 ms in most seconds. On a quiet one most seconds have 4 ms, and the floor 2 to 3.
- **The lock of the slices.** Checks wait for it when a slice runs low or a refusal is reported: in a trace, a tenth as long as they run.
  They have since been made to leave a note if the lock is taken; [performance.md](../../docs/performance.md) has the figures with that.
- **Collections,** at some 30,000 slow calls each for the five gates. A heap of 1.1M objects takes 130 ms of CPU to mark; tenants and meters could be flat.
- **The burst of sessions,** which dials some 4,500 connections in a fifth of a second.
- **3.5 µs a decision,** spread thin: no function has a tenth of it, and the largest is waiting for page tables.
- **Plain HTTP** is half kernel, and deciding is a sixth. We found nothing there worth more than a few percent. With a fiftieth of the data, at
  200,000 a second on 14 shared cores, we make 54,000 a CPU-second, nginx 75,000 and Redis 66,000. Gates took 2.7 cores, as nginx did, and keepers 1.0.
