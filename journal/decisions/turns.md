# A turn ends with a message, and has one write

**The decision stands.** A paced reader still takes about one turn a millisecond. But it wakes for the message that completes a millisecond's worth of bytes, and not for a timer, and it answers all of a turn's reads with one write.
Beside 526698ad, the median call is 0.1 ms quicker and the p99 0.3 to 0.8 ms, for 0.95 to 1.0 of the CPU. **A turn did not become much cheaper, and most of the millisecond stays.** A gate with one core serves HTTP from the event loop.

All figures are from five cores of a virtual EPYC that other work kept busy, so the tails say little.

## The curve

Four regions' gates each had another setting in the same run, with 80,000 calls a second, 2M keys and no limits. The generator sends about every 0.35 ms. Each figure is one gate for 6 s. Here a pause ended half a message early, so that turns would be exactly so long on average.

| A turn | Cores, in two runs | Median over the floor, ms | p99, ms (the floor's: 1.6 and 1.5) |
|---|---|---|---|
| None: a read for each message | 0.219, 0.204 | 0.00, 0.00 | 2.3, 1.7 |
| 0.75 ms of bytes | –, 0.165 | –, 0.20 | –, 2.4 |
| 1 ms of bytes | 0.168, 0.153 | 0.36, 0.34 | 2.7, 2.7 |
| 1 ms by a timer, as before | 0.168, 0.146 | 0.55, 0.51 | 3.5, 3.2 |
| 1.5 ms of bytes | 0.152 | 0.65 | 3.2 |

So a turn costs about 28 µs. Reading at once would give back all of the delay, for 0.05 of a core at each gate, which is an eighth of what `plans` should take in all. Turns of 1.5 ms would save 0.016 of a core, for 0.3 ms more. We kept the millisecond.

The socket's low-water mark does the counting. The reader waits on an epoll queue of the socket and a timer, which ends the pause after 1.25 ms if the bytes do not come.

## Side by side

Each row is one run, in which each region's gate was another build. Each cell has cores, and then the median and the p99 in ms. The floor's median was 0.5.

| Calls a second at a gate | 526698ad | A timer, with the savings below | Bytes, less half a message | **A whole millisecond's bytes** |
|---|---|---|---|---|
| 80,000 | 0.178; 1.13, 2.9 | | 0.188; 0.93, 2.6 | 0.178; 1.03, 2.6 |
| 80,000 | 0.176; 1.14, 3.9 | 0.166; 1.13, 3.9 | 0.167; 0.91, 2.9 | 0.167; 1.03, 3.1 |
| 220,000 | 0.299; 1.34, 3.9 | 0.285; 1.33, 3.9 | | 0.298; 1.30, 3.5 |
| 10,000, from Envoy | 0.107; 1.02, 2.9 | | 0.110; 0.81, 2.5 | 0.107; 0.90, 2.5 |

So the savings are about 5%, and waking for a message spends up to all of that on a shorter tail. Ending a pause half a message early made 8% more wake-ups, so we took it out again.

*Wrong guess:* the two profiles below, from separate runs, had suggested a gain of a tenth.

## What a turn cost

These are thousandths of a core at one gate with 200,000 calls a second, from one profile of each build. Deciding was a fifth cheaper in the second with the same code, so a fifth of each difference is the machine's.

| | 526698ad | Now | Change |
|---|---|---|---|
| Reads and writes | 32 | 21 | A turn's bytes outgrew the buffer, and each read had its own write. With TLS, each record had. |
| Asking the kernel how long bytes had waited | 9 | 3 | At most once in 4 ms |
| The two timers | 5 | 4 | The earlier is set first, so the hardware's is programmed once |
| Go's monitor | 14 | 3 | [The journal is written once a second](fewer-rounds.md#smaller-things) |
| Go's scheduler, and the sleep itself | 37 | 29 | |

Half of the last row is the kernel's own switch. With small messages, a read also sends a bare TCP acknowledgement, which was 5 µs of a turn of Envoy's. Peeking, answering and then discarding should save that, but it leaves unread bytes for everything else to allow for, so we did not build it.

## A gate on a host that stalls

On separate machines, the gate whose host withheld a quarter of its cores had four to six times the tail of the floor beside it. **We could not reproduce that, and do not know the cause.**
Here four gates and the floor shared three cores with three programs of a higher priority, which each took a quarter of a core, in bursts of 8 ms on average.

| p99 and p99.9, ms | Threads may move | Each thread is held to one core, as in a stalled virtual core |
|---|---|---|
| The floor | 7.1, 14 | 6.8, 11 |
| The gate as it is | 8.2, 17 | 8.1, 15 |
| Its reader never hands work to others | 8.2, 15 | 8.1, 21 |
| Two processors, never changed | 9.0, 19 | 8.7, 22 |
| One processor | 11, 25 | 9.3, 27 |

So neither hand-overs nor changes of processors multiply a stall, which was our guess. Those machines' gates were far busier, and borrowed units from neighbours that stalled too. These had no limits.

## Reading headers

Text is scanned eight bytes at a time, which [once gained nothing](http-server.md), and a header's name is looked up by its length. In benchmarks, a short check is parsed in 0.21 µs against 0.33, and one with a JWT and a cookie in 0.33 against 1.4.
Fifteen headers from Envoy are read in 0.9 µs against 1.3. That does not show in a whole gate: ten gates with 100,000 of Envoy's calls a second, and no limits or sessions, took 9.4 and 9.6 µs a call against 9.2 and 9.3. That was with the earlier pause.

## HTTP on one core

A gate with one core gave each connection a goroutine, since a loop that sleeps in the kernel would leave no thread to hear its keepers. With a thousand connections those cost half as much again. So once a queue formed and the callers' pools grew, capacity fell, and the queue stayed.
The loop now waits for its epoll queue in Go's poller, and passes through that every 8 ms while it is busy.

Calls came at random times, on any idle connection, for 100,000 keys of 1,000 tenants with a rule and a limit. nginx had a map of keys and `limit_req`. Each figure is one run of 2 s, in decisions a second.

| Connections, and calls offered | nginx | Goroutines | The loop |
|---|---|---|---|
| 1,000 and 80,000 | 80,000 | 54,000 | 80,000 |
| 1,000 and 160,000 | 105,000 | 68,000 | 104,000 |
| 8,000 and 160,000 | 78,000 | 56,000 | 90,000 |
| 8,000 and 400,000 | 73,000 | 53,000 | 87,000 |

On two cores and 1,000 connections, at 100,000 a second, the gate took 9.8 to 10.8 µs a call in four runs, and nginx 11.5 to 14.4. Their p99 was 1.2 to 12 ms and 0.1 to 16 ms, as the machine's other work came and went.

**Five regions are still not level with nginx.** In `compare` at 80,000 calls a second, before quota was replaced, Tollgate made 0.57 of nginx's figure, and 526698ad 0.56. The floor took 0.7 to 0.9 of a core and nginx 1.1, so the keepers' 0.45 alone is more than the room between them.

**The excess cannot also be refused at once.** Reading a request and writing any answer are 70% of a check. To decide 90% of capacity and refuse another 30% would take 111% of the core. So the excess still [waits](http-overload.md).

*What failed:* on a loaded machine the kernel often wakes a second loop on the first one's core, and they take turns of 4 ms. Having the newcomer move itself to another core removed most of those waits in traces, but made no difference to the p99 that we could measure.
